package ringwatch.store.disk;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/** Lays each table out as its {@link Family} has it, behind a {@link WriteBuffer} of its own. */
final class StoredTables {
    /** How many random keys are gathered goes with the store's memory: one for each so many bytes. */
    private static final int MEMORY_PER_ID = 1 << 10;

    private static final int MEMORY_PER_REFERENCE = 16 << 10;

    /** Of any other look-up table. More would gain little, and lengthen the collector's pauses and the wait of a scan. */
    private static final int MOST_FACTS = 2048;

    /** A new store takes this part of its memory once more, on the heap. At full size that is 14 bits an id. */
    private static final int SEEN_IDS_DIVISOR = 4;

    private final Map<Table, StoredTable> tables = new EnumMap<>(Table.class);

    StoredTables(Database database, Deletions deletions, long memoryBytes, Executor background) {
        boolean hasNoIds =
                database.db.getColumnFamilyMetaData(database.handle(Family.IDS)).fileCount() == 0;
        var seen = hasNoIds ? new SeenIds(memoryBytes / SEEN_IDS_DIVISOR) : null;
        int references = (int) (memoryBytes / MEMORY_PER_REFERENCE);
        for (var table : Table.values()) {
            var column = database.column(table == Table.IDS ? Family.IDS : Family.LOOKUPS);
            var stored = new SingleFacts(column, table, deletions);
            if (table == Table.IDS) {
                var buffer = new IdIndex(column, seen, (int) (memoryBytes / MEMORY_PER_ID), background);
                tables.put(table, new IdTable(buffer, stored));
            } else {
                int limit = table == Table.REFERENCE ? references : Math.min(references, MOST_FACTS);
                tables.put(table, new LookupTable(new TableWriteBuffer(column, limit, background), stored));
            }
        }
    }

    StoredTable of(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }

    /** The ids come last, so that none is readable before its transfer. */
    void add(List<Fact> batch) throws RocksDBException {
        for (var fact : batch) {
            if (fact.table() != Table.IDS) {
                of(fact.table()).buffer().add(fact);
            }
        }
        for (var fact : batch) {
            if (fact.table() == Table.IDS) {
                of(Table.IDS).buffer().add(fact);
            }
        }
        for (var table : tables.values()) {
            table.buffer().keepBounded();
        }
    }

    /** Without the ids, which take a few bytes each. */
    long bufferedBytes() {
        return tables.values().stream()
                .mapToLong(table -> table.buffer() instanceof TableWriteBuffer buffer ? buffer.bytes() : 0)
                .sum();
    }

    void drainAll() throws RocksDBException {
        for (var table : tables.values()) {
            table.buffer().drain();
        }
    }
}
