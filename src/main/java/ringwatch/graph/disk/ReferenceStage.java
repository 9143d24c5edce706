package ringwatch.graph.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Reference facts on their way into RocksDB. Whoever reads any drains it first, so it fills only during an import. */
final class ReferenceStage extends Stage<List<ReferenceStage.Put>> {
    /** @param head the key's first bytes, which settle most comparisons */
    record Put(long head, byte[] key, byte[] value) implements Comparable<Put> {
        @Override
        public int compareTo(Put other) {
            return head != other.head ? Long.compareUnsigned(head, other.head) : Arrays.compareUnsigned(key, other.key);
        }
    }

    private final Column column;

    ReferenceStage(Column column, int limit, Executor background) {
        super(limit, background);
        this.column = column;
    }

    synchronized void add(byte[] storedKey, byte[] value) {
        long head = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            head = head << Byte.SIZE | (i < storedKey.length ? Byte.toUnsignedInt(storedKey[i]) : 0);
        }
        fill().add(new Put(head, storedKey, value));
    }

    @Override
    List<Put> newBuffer() {
        return new ArrayList<>();
    }

    @Override
    void store(List<Put> buffer) throws RocksDBException {
        var sorted = buffer.stream().sorted().toList();
        for (int from = 0; from < sorted.size(); from += SLICE_FACTS) {
            try (var slice = new WriteBatch()) {
                for (var put : sorted.subList(from, Math.min(from + SLICE_FACTS, sorted.size()))) {
                    slice.put(column.family(), put.key, put.value);
                }
                column.write(slice);
            }
        }
    }
}
