package ringwatch.graph.disk;

import java.util.List;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import ringwatch.graph.FactStore.Fact;
import ringwatch.graph.Table;

/** The two tables that reach RocksDB by way of a {@link Stage}. */
record Stages(IdIndex ids, ReferenceStage reference) {
    /** How many facts are gathered goes with the store's memory: one for each so many bytes. */
    private static final int MEMORY_PER_ID = 4 << 10;

    private static final int MEMORY_PER_REFERENCE = 16 << 10;

    /** A new store takes this part of its memory once more, on the heap. At full size that is 14 bits an id. */
    private static final int SEEN_IDS_DIVISOR = 4;

    static Stages of(Column ids, Column reference, long memoryBytes, Executor background) {
        var seen = ids.db().getLatestSequenceNumber() == 0 ? new SeenIds(memoryBytes / SEEN_IDS_DIVISOR) : null;
        return new Stages(
                new IdIndex(ids, seen, (int) (memoryBytes / MEMORY_PER_ID), background),
                new ReferenceStage(reference, (int) (memoryBytes / MEMORY_PER_REFERENCE), background));
    }

    static boolean takes(Fact fact) {
        return fact.table() == Table.IDS || fact.table() == Table.REFERENCE;
    }

    /** Leaves out the facts of other tables. */
    void add(List<Fact> batch) throws RocksDBException {
        for (var fact : batch) {
            if (fact.table() == Table.IDS) {
                ids.add(fact);
            } else if (fact.table() == Table.REFERENCE) {
                reference.add(StoredKeys.stored(fact.shard(), fact.table(), fact.key()), fact.value());
            }
        }
        ids.keepBounded();
        reference.keepBounded();
    }

    void drain(Table table) throws RocksDBException {
        if (table == Table.IDS) {
            ids.drain();
        } else if (table == Table.REFERENCE) {
            reference.drain();
        }
    }

    void drainAll() throws RocksDBException {
        ids.drain();
        reference.drain();
    }
}
