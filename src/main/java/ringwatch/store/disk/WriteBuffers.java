package ringwatch.store.disk;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/** Each table reaches RocksDB by way of a {@link WriteBuffer} of its own. */
final class WriteBuffers {
    /** How many random keys are gathered goes with the store's memory: one for each so many bytes. */
    private static final int MEMORY_PER_ID = 4 << 10;

    private static final int MEMORY_PER_REFERENCE = 16 << 10;

    /** Of any other table. More would gain little, and lengthen the collector's pauses and the wait of a scan. */
    private static final int MOST_FACTS = 2048;

    /** A new store takes this part of its memory once more, on the heap. At full size that is 14 bits an id. */
    private static final int SEEN_IDS_DIVISOR = 4;

    private final IdIndex ids;
    private final Map<Table, TableWriteBuffer> others = new EnumMap<>(Table.class);

    WriteBuffers(Database database, long memoryBytes, Executor background) {
        var seen = database.db.getLatestSequenceNumber() == 0 ? new SeenIds(memoryBytes / SEEN_IDS_DIVISOR) : null;
        ids = new IdIndex(database.columnOf(Table.IDS), seen, (int) (memoryBytes / MEMORY_PER_ID), background);
        int references = (int) (memoryBytes / MEMORY_PER_REFERENCE);
        for (var table : Table.values()) {
            if (table != Table.IDS) {
                int limit = table == Table.REFERENCE ? references : Math.min(references, MOST_FACTS);
                others.put(table, new TableWriteBuffer(database.columnOf(table), limit, background));
            }
        }
    }

    IdIndex ids() {
        return ids;
    }

    TableWriteBuffer of(Table table) {
        return Objects.requireNonNull(others.get(table));
    }

    /** The ids come last, so that none is readable before its transfer. */
    void add(List<Fact> batch) throws RocksDBException {
        for (var fact : batch) {
            if (fact.table() != Table.IDS) {
                of(fact.table()).add(fact);
            }
        }
        for (var fact : batch) {
            if (fact.table() == Table.IDS) {
                ids.add(fact);
            }
        }
        ids.keepBounded();
        for (var writeBuffer : others.values()) {
            writeBuffer.keepBounded();
        }
    }

    void drain(Table table) throws RocksDBException {
        (table == Table.IDS ? ids : of(table)).drain();
    }

    void drainAll() throws RocksDBException {
        for (var table : Table.values()) {
            drain(table);
        }
    }
}
