package ringwatch.store.sequences;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Table;

/**
 * Some facts of one shard and table, in memory and in any order. Many may read it once nothing more is added.
 *
 * <p>Its bytes have the facts sorted and each once: their count, each {@linkplain Heads head} less the one before, the lengths of
 * each key and value, and then the rest of each key with its value. Like stands beside like, which compresses best.
 */
final class Block {
    /** A key and its value. */
    record Entry(byte[] key, byte[] value) {}

    /** What a fact takes beside the rest of its key and its value, roughly. */
    static final int FACT_BYTES = 4;

    private static final int FIRST_FACTS = 4;

    final Table table;
    private long[] heads;
    private int[] keyLengths;

    /** Where each fact starts in the content, and where the last one ends. */
    private int[] starts;

    private byte[] content;
    private int count;
    private long lowest = Heads.HIGHEST;
    private long highest = Heads.LOWEST;
    private boolean ascends = true;

    Block(Table table) {
        this(table, FIRST_FACTS, new byte[0]);
    }

    private Block(Table table, int facts, byte[] content) {
        this.table = table;
        this.heads = new long[facts];
        this.keyLengths = new int[facts];
        this.starts = new int[facts + 1];
        this.content = content;
    }

    /** It keeps the bytes. */
    static Block decode(Table table, byte[] bytes) {
        var in = new Input(bytes);
        var block = new Block(table, in.readVarInt(true), bytes);
        for (long head = Heads.LOWEST; block.count < block.heads.length; ) {
            head += in.readVarLong(true);
            block.addHead(head);
        }
        for (int i = 0; i < block.count; i++) {
            block.keyLengths[i] = in.readVarInt(true);
            block.starts[i + 1] = block.starts[i] + restOf(block.keyLengths[i]) + in.readVarInt(true);
        }
        for (int i = 0; i <= block.count; i++) {
            block.starts[i] += in.position();
        }
        return block;
    }

    /** An empty one with room for about as much as this has. */
    Block successor() {
        return new Block(table, count + count / 8, new byte[starts[count] + starts[count] / 16]);
    }

    void add(byte[] key, byte[] value) {
        if (count == heads.length) {
            int room = 2 * count + 1;
            heads = Arrays.copyOf(heads, room);
            keyLengths = Arrays.copyOf(keyLengths, room);
            starts = Arrays.copyOf(starts, room + 1);
        }
        int rest = restOf(key.length);
        int start = starts[count];
        int end = start + rest + value.length;
        if (end > content.length) {
            content = Arrays.copyOf(content, Math.max(end, 2 * content.length));
        }
        System.arraycopy(key, key.length - rest, content, start, rest);
        System.arraycopy(value, 0, content, start + rest, value.length);
        keyLengths[count] = key.length;
        starts[count + 1] = end;
        addHead(Heads.of(key));
    }

    boolean isEmpty() {
        return count == 0;
    }

    /** About as many as it has before compression. */
    int bytes() {
        return starts[count] - starts[0] + count * FACT_BYTES;
    }

    long lowest() {
        return lowest;
    }

    long highest() {
        return highest;
    }

    byte @Nullable [] find(long head, byte[] key) {
        if (head >= lowest && head <= highest) {
            for (int i = 0; i < count; i++) {
                if (heads[i] == head && Arrays.equals(key(i), key)) {
                    return value(i);
                }
            }
        }
        return null;
    }

    /** Adds those with heads from the first through the last. */
    void collect(long first, long last, List<Entry> into) {
        if (last >= lowest && first <= highest) {
            for (int i = 0; i < count; i++) {
                if (heads[i] >= first && heads[i] <= last) {
                    into.add(new Entry(key(i), value(i)));
                }
            }
        }
    }

    /** This same block if none is gone. */
    Block without(Predicate<byte[]> isGone) {
        var rest = new Block(table);
        for (int i = 0; i < count; i++) {
            var key = key(i);
            if (!isGone.test(key)) {
                rest.add(key, value(i));
            }
        }
        return rest.count == count ? this : rest;
    }

    byte[] encode() {
        int[] order = order();
        var out = new Output(bytes() + Long.BYTES, -1);
        out.writeVarInt(order.length, true);
        long previous = Heads.LOWEST;
        for (int i : order) {
            out.writeVarLong(heads[i] - previous, true);
            previous = heads[i];
        }
        for (int i : order) {
            out.writeVarInt(keyLengths[i], true);
            out.writeVarInt(starts[i + 1] - valueStart(i), true);
        }
        for (int i : order) {
            out.writeBytes(content, starts[i], starts[i + 1] - starts[i]);
        }
        return out.toBytes();
    }

    private int[] order() {
        var order = new int[count];
        Arrays.setAll(order, i -> i);
        if (ascends) {
            return order;
        }
        IntArrays.mergeSort(order, this::compare);
        int kept = 1;
        for (int i = 1; i < count; i++) {
            if (compare(order[kept - 1], order[i]) != 0) {
                order[kept++] = order[i];
            }
        }
        return Arrays.copyOf(order, kept);
    }

    private int compare(int one, int other) {
        return heads[one] != heads[other]
                ? Long.compare(heads[one], heads[other])
                : Arrays.compareUnsigned(key(one), key(other));
    }

    private void addHead(long head) {
        ascends &= count == 0 || head > highest;
        lowest = Math.min(lowest, head);
        highest = Math.max(highest, head);
        heads[count++] = head;
    }

    private byte[] key(int i) {
        int rest = restOf(keyLengths[i]);
        var key = Heads.keyWith(heads[i], Long.BYTES + rest);
        System.arraycopy(content, starts[i], key, Long.BYTES, rest);
        return keyLengths[i] < Long.BYTES ? Arrays.copyOf(key, keyLengths[i]) : key;
    }

    private byte[] value(int i) {
        return Arrays.copyOfRange(content, valueStart(i), starts[i + 1]);
    }

    private int valueStart(int i) {
        return starts[i] + restOf(keyLengths[i]);
    }

    private static int restOf(int keyLength) {
        return Math.max(0, keyLength - Long.BYTES);
    }
}
