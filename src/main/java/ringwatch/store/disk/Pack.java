package ringwatch.store.disk;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.store.disk.RangeReader.Entry;

/**
 * Facts of one shard and table that RocksDB takes as one value, since its costs go by keys far more than by bytes. A key's
 * <em>head</em> is its first eight bytes, usually a position or a number in a feed. All heads in a pack are from one
 * <em>window</em>, and in no order.
 *
 * <p>Each fact is its head less the one before, the lengths of its value and its key, the rest of its key, and its value.
 */
final class Pack {
    /** Part of the stored format. A scan sorts a window at a time, and a shard has its share of each. */
    private static final int WINDOW_BITS = 13;

    /** Reading one fact unpacks about this much. */
    private static final int FULL_BYTES = 3 << 10;

    private static final int FIRST_BYTES = 512;

    final int shard;
    private final long window;
    private final Output out = new Output(FIRST_BYTES, -1);
    private long previous;
    private long highest;

    Pack(int shard, long window) {
        this.shard = shard;
        this.window = window;
        previous = window;
        highest = window;
    }

    /** A shorter key counts as filled up with zeros, which keeps the order. */
    static long headOf(byte[] key) {
        return ByteBuffer.wrap(key.length < Long.BYTES ? Arrays.copyOf(key, Long.BYTES) : key)
                .getLong();
    }

    /** The lowest head of the same window. */
    static long windowOf(long head) {
        return head & -(1L << WINDOW_BITS);
    }

    static long lastOfWindow(long head) {
        return head | ((1L << WINDOW_BITS) - 1);
    }

    boolean takes(long head) {
        return windowOf(head) == window && out.position() < FULL_BYTES;
    }

    void add(byte[] key, byte[] value) {
        long head = headOf(key);
        out.writeVarInt((int) (head - previous), false);
        out.writeVarInt(value.length, true);
        out.writeVarInt(key.length, true);
        if (key.length > Long.BYTES) {
            out.writeBytes(key, Long.BYTES, key.length - Long.BYTES);
        }
        out.writeBytes(value);
        previous = head;
        highest = Math.max(highest, head);
    }

    long highestHead() {
        return highest;
    }

    byte[] bytes() {
        return out.toBytes();
    }

    byte @Nullable [] find(byte[] key) {
        return windowOf(headOf(key)) == window ? find(new Input(out.getBuffer(), 0, out.position()), key) : null;
    }

    /** In a stored pack of the key's window. */
    static byte @Nullable [] find(byte[] pack, byte[] key) {
        return find(new Input(pack), key);
    }

    /** The facts of a stored pack, whose key begins with its highest head. */
    static List<Entry> factsIn(Entry pack) {
        var facts = new ArrayList<Entry>();
        for (var reader = new Reader(new Input(pack.value()), windowOf(headOf(pack.key()))); reader.next(); ) {
            facts.add(new Entry(reader.key(), reader.value()));
        }
        return facts;
    }

    private static byte @Nullable [] find(Input pack, byte[] key) {
        long head = headOf(key);
        for (var reader = new Reader(pack, windowOf(head)); reader.next(); ) {
            if (reader.head == head && Arrays.equals(reader.key(), key)) {
                return reader.value();
            }
        }
        return null;
    }

    private static final class Reader {
        private final Input in;
        private long head;
        private int keyBytes;
        private int restAt;
        private int valueAt;

        Reader(Input in, long window) {
            this.in = in;
            head = window;
        }

        boolean next() {
            if (in.position() == in.limit()) {
                return false;
            }
            head += in.readVarInt(false);
            int valueBytes = in.readVarInt(true);
            keyBytes = in.readVarInt(true);
            restAt = in.position();
            valueAt = restAt + Math.max(0, keyBytes - Long.BYTES);
            in.setPosition(valueAt + valueBytes);
            return true;
        }

        byte[] key() {
            var key = ByteBuffer.allocate(Long.BYTES + valueAt - restAt)
                    .putLong(head)
                    .put(in.getBuffer(), restAt, valueAt - restAt)
                    .array();
            return keyBytes < Long.BYTES ? Arrays.copyOf(key, keyBytes) : key;
        }

        byte[] value() {
            return Arrays.copyOfRange(in.getBuffer(), valueAt, in.position());
        }
    }
}
