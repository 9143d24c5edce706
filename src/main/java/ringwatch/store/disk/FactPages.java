package ringwatch.store.disk;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactKey;

/**
 * One shard's buffered facts of a table, in pages of bytes, so that a million of them cost the collector nothing. Each is the lengths
 * of its key and its value, and then those. Not safe for threads.
 */
final class FactPages {
    /** What a fact takes here beside its key and its value. */
    static final int FACT_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

    /** A scan under a prefix of this length or more is one of a single owner's facts. */
    static final int OWNER_BYTES = RocksSettings.FILTERED_PREFIX_BYTES - StoredKeys.HEADER_BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int LENGTHS_BYTES = 2 * Integer.BYTES;
    private static final int PAGE_BYTES = 64 << 10;

    /** Keys are sorted by so many bytes at a time. The word's last byte tells how many the key has left. */
    private static final int STEP_BYTES = Long.BYTES - 1;

    private final List<byte[]> pages = new ArrayList<>();

    /** Each fact's page, above its offset there. */
    private final LongArrayList addresses = new LongArrayList();

    /** The numbers that the keys end in lie side by side, and are quick to search. */
    private final LongArrayList endings = new LongArrayList();

    /** Likewise, a hash of how each begins. */
    private final IntArrayList owners = new IntArrayList();

    private byte[] page = FactKey.NONE;
    private int used;

    void add(byte[] key, byte[] value) {
        int bytes = LENGTHS_BYTES + key.length + value.length;
        // With room to read a whole word anywhere in a key.
        if (used + bytes + Long.BYTES > page.length) {
            page = new byte[Math.max(bytes + Long.BYTES, Math.min(4 * page.length, PAGE_BYTES))];
            pages.add(page);
            used = 0;
        }
        INT.set(page, used, key.length);
        INT.set(page, used + Integer.BYTES, value.length);
        System.arraycopy(key, 0, page, used + LENGTHS_BYTES, key.length);
        System.arraycopy(value, 0, page, used + LENGTHS_BYTES + key.length, value.length);
        addresses.add((pages.size() - 1L) << Integer.SIZE | used);
        endings.add(endingOf(key));
        owners.add(ownerOf(key));
        used += bytes;
    }

    byte @Nullable [] get(byte[] key) {
        long ending = endingOf(key);
        for (int i = endings.size() - 1; i >= 0; i--) {
            if (endings.getLong(i) == ending && Arrays.equals(keyAt(addresses.getLong(i), FactKey.NONE), key)) {
                return valueAt(addresses.getLong(i));
            }
        }
        return null;
    }

    int size() {
        return owners.size();
    }

    /** Adds the facts that have a prefix and are not below a key. */
    void collect(byte[] prefix, byte[] start, Map<byte[], byte[]> into) {
        boolean hasOwner = prefix.length >= OWNER_BYTES;
        int owner = ownerOf(prefix);
        int[] all = owners.elements();
        for (int i = 0, size = size(); i < size; i++) {
            if ((all[i] == owner || !hasOwner) && isWithin(addresses.getLong(i), prefix, start)) {
                into.put(keyAt(addresses.getLong(i), FactKey.NONE), valueAt(addresses.getLong(i)));
            }
        }
    }

    private boolean isWithin(long address, byte[] prefix, byte[] start) {
        var bytes = pageAt(address);
        int from = (int) address + LENGTHS_BYTES;
        int length = (int) INT.get(bytes, (int) address);
        return length >= prefix.length
                && Arrays.equals(bytes, from, from + prefix.length, prefix, 0, prefix.length)
                && Arrays.compareUnsigned(bytes, from, from + length, start, 0, start.length) >= 0;
    }

    /** Puts each key once, behind a prefix. It changes nothing, so others may get facts meanwhile. */
    void writeTo(KeyWriter out, byte[] prefix, WordOrder order) throws RocksDBException {
        long[] sorted = addresses.toLongArray();
        new Pass(out, prefix, order, new long[sorted.length], sorted).write(0, sorted.length, 0);
    }

    private byte[] keyAt(long address, byte[] prefix) {
        var bytes = pageAt(address);
        int length = (int) INT.get(bytes, (int) address);
        var key = Arrays.copyOf(prefix, prefix.length + length);
        System.arraycopy(bytes, (int) address + LENGTHS_BYTES, key, prefix.length, length);
        return key;
    }

    private byte[] valueAt(long address) {
        var bytes = pageAt(address);
        int from = (int) address + LENGTHS_BYTES + (int) INT.get(bytes, (int) address);
        return Arrays.copyOfRange(bytes, from, from + (int) INT.get(bytes, (int) address + Integer.BYTES));
    }

    /** Sorts as the key does from this byte on, as far as a step reaches. */
    private long wordAt(long address, int depth) {
        var bytes = pageAt(address);
        int left = (int) INT.get(bytes, (int) address) - depth;
        long word = (long) WORD.get(bytes, (int) address + LENGTHS_BYTES + depth);
        return (word & ~(-1L >>> (Math.min(left, STEP_BYTES) * Byte.SIZE))) | Math.min(left, STEP_BYTES + 1);
    }

    private byte[] pageAt(long address) {
        return pages.get((int) (address >>> Integer.SIZE));
    }

    private static int ownerOf(byte[] key) {
        return key.length < OWNER_BYTES
                ? 0
                : Long.hashCode(
                        HashCommon.mix((long) WORD.get(key, 0)) + (long) WORD.get(key, OWNER_BYTES - Long.BYTES));
    }

    private static long endingOf(byte[] key) {
        return key.length < Long.BYTES ? 0 : FactKey.number(key);
    }

    private final class Pass {
        private final KeyWriter out;
        private final byte[] prefix;
        private final WordOrder order;
        private final long[] words;
        private final long[] sorted;

        Pass(KeyWriter out, byte[] prefix, WordOrder order, long[] words, long[] sorted) {
            this.out = out;
            this.prefix = prefix;
            this.order = order;
            this.words = words;
            this.sorted = sorted;
        }

        /** For a range of facts whose keys agree up to a depth. */
        void write(int from, int to, int depth) throws RocksDBException {
            for (int i = from; i < to; i++) {
                words[i] = wordAt(sorted[i], depth);
            }
            order.sort(words, sorted, from, to);
            for (int start = from, end = from; start < to; start = end) {
                long newest = 0;
                for (; end < to && words[end] == words[start]; end++) {
                    newest = Math.max(newest, sorted[end]);
                }
                if (end - start > 1 && (byte) words[start] > STEP_BYTES) {
                    write(start, end, depth + STEP_BYTES);
                } else {
                    out.put(keyAt(newest, prefix), valueAt(newest));
                }
            }
        }
    }
}
