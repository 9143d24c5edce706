package ringwatch.store.disk;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/** Lays each table out as its {@link Family} has it, behind a {@link WriteBuffer} of its own. */
final class StoredTables {
    /** The ids gather in this part of the store's memory, on the heap, and so does reference data. */
    private static final int BULK_DIVISOR = 12;

    /** From this part of that on, they make a file of their own. */
    private static final int FILE_DIVISOR = 16;

    /** For any other look-up table. More would gain little, and lengthen the search of a scan. */
    private static final WriteBuffer.Sizes SMALL = new WriteBuffer.Sizes(128 << 10, Long.MAX_VALUE);

    private final Map<Table, StoredTable> tables = new EnumMap<>(Table.class);

    private final IdIndex ids;

    StoredTables(Database database, Deletions deletions, SeenIds seen, long memoryBytes, Executor background) {
        if (database.db.getColumnFamilyMetaData(database.handle(Family.IDS)).fileCount() > 0) {
            database.compactions(Family.IDS).neverPile();
        }
        var bulk = new WriteBuffer.Sizes(memoryBytes / BULK_DIVISOR, memoryBytes / BULK_DIVISOR / FILE_DIVISOR);
        ids = new IdIndex(database, seen, bulk, background);
        for (var table : Table.values()) {
            var column = database.column(table == Table.IDS ? Family.IDS : Family.LOOKUPS);
            var stored = new SingleFacts(column, table, deletions);
            if (table == Table.IDS) {
                tables.put(table, new IdTable(ids, stored));
            } else {
                var buffer = new TableWriteBuffer(database, table, table == Table.REFERENCE ? bulk : SMALL, background);
                tables.put(
                        table,
                        new LookupTable(
                                buffer,
                                stored,
                                database.idleIterators(ReadTier.BLOCK_CACHE_TIER),
                                database.idleIterators(ReadTier.READ_ALL_TIER)));
            }
        }
    }

    IdIndex ids() {
        return ids;
    }

    StoredTable of(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }

    void add(List<Fact> batch) throws RocksDBException {
        buffer(batch);
        for (var table : tables.values()) {
            table.buffer().keepBounded();
        }
    }

    void addFetched(List<Fact> batch) throws RocksDBException {
        buffer(batch);
        for (var table : tables.values()) {
            table.buffer().keepShort();
        }
    }

    /** The ids come last, so that none is readable before its transfer. */
    private void buffer(List<Fact> batch) {
        for (var fact : batch) {
            if (fact.table() != Table.IDS) {
                of(fact.table()).buffer().add(fact);
            }
        }
        ids.addAll(batch);
    }

    /** Without the ids, which take a few bytes each. */
    long bufferedBytes() {
        return tables.values().stream()
                .mapToLong(table -> table.buffer() instanceof TableWriteBuffer buffer ? buffer.bytes() : 0)
                .sum();
    }

    /** The ids come last, since a file of them is preceded by a flush. */
    void drainAll() throws RocksDBException {
        for (var table : tables.values()) {
            if (table instanceof LookupTable) {
                table.buffer().drain();
            }
        }
        ids.drain();
    }
}
