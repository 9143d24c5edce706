package ringwatch.store.disk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;

/** A look-up table's facts on their way into RocksDB. A {@code get} looks here first, and a scan drains it. */
final class TableWriteBuffer extends WriteBuffer<TableWriteBuffer.Buffer> {
    /** A larger fact counts as several, which bounds the write buffer's memory. */
    private static final int USUAL_FACT_BYTES = 256;

    /** Facts as they came. The numbers that their keys end in lie side by side, and are quick to search. */
    static final class Buffer {
        private final List<Fact> facts = new ArrayList<>();
        private final LongArrayList endings = new LongArrayList();
        private long lowestEnding = Long.MAX_VALUE;
        private long bytes;

        void add(Fact fact) {
            long ending = endingOf(fact.key());
            facts.add(fact);
            endings.add(ending);
            bytes += fact.key().length + fact.value().length;
            lowestEnding = Math.min(lowestEnding, ending);
        }

        byte @Nullable [] get(int shard, byte[] key) {
            long ending = endingOf(key);
            var all = endings.elements();
            for (int i = ending < lowestEnding ? -1 : facts.size() - 1; i >= 0; i--) {
                if (all[i] == ending
                        && facts.get(i).shard() == shard
                        && Arrays.equals(facts.get(i).key(), key)) {
                    return facts.get(i).value();
                }
            }
            return null;
        }

        private static long endingOf(byte[] key) {
            return key.length < Long.BYTES ? 0 : FactKey.number(key);
        }
    }

    /** The shard and the key's first 15 bytes settle most comparisons, with no fetch of the key itself. */
    private record Put(long head, long neck, Fact fact) implements Comparable<Put> {
        static Put of(Fact fact) {
            int headBytes = Long.BYTES - 1;
            return new Put(
                    followedBy(fact.shard(), fact.key(), 0, headBytes),
                    followedBy(0, fact.key(), headBytes, Long.BYTES),
                    fact);
        }

        @Override
        public int compareTo(Put other) {
            if (head != other.head) {
                return Long.compareUnsigned(head, other.head);
            }
            return neck != other.neck
                    ? Long.compareUnsigned(neck, other.neck)
                    : Arrays.compareUnsigned(fact.key(), other.fact.key());
        }

        private static long followedBy(long number, byte[] key, int from, int bytes) {
            for (int i = from; i < from + bytes; i++) {
                number = number << Byte.SIZE | (i < key.length ? Byte.toUnsignedInt(key[i]) : 0);
            }
            return number;
        }
    }

    private final Column column;

    TableWriteBuffer(Column column, int limit, Executor background) {
        super(limit, background);
        this.column = column;
    }

    @Override
    synchronized void add(Fact fact) {
        fill(1 + fact.value().length / USUAL_FACT_BYTES).add(fact);
    }

    @Override
    Buffer newBuffer() {
        return new Buffer();
    }

    @Override
    void store(Buffer buffer) throws RocksDBException {
        var sorted = new Put[buffer.facts.size()];
        Arrays.setAll(sorted, i -> Put.of(buffer.facts.get(i)));
        Arrays.sort(sorted);
        var out = new SliceWriter(column);
        for (var put : sorted) {
            out.put(StoredKeys.stored(put.fact.shard(), put.fact.table(), put.fact.key()), put.fact.value());
        }
        out.flush();
    }

    synchronized long bytes() {
        var filling = filling();
        var draining = draining();
        return (filling == null ? 0 : filling.bytes) + (draining == null ? 0 : draining.bytes);
    }

    synchronized byte @Nullable [] get(int shard, byte[] key) {
        var filling = filling();
        var draining = draining();
        var value = filling == null ? null : filling.get(shard, key);
        return value != null || draining == null ? value : draining.get(shard, key);
    }
}
