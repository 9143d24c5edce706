package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.firstOf;
import static ringwatch.store.disk.StoredKeys.lastOf;

import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Deletes ranges of keys, and remembers them until a compaction has given their disk space back. Any thread may call. */
final class Deletions {
    private final Database database;
    private final Queue<Database.Step> unreclaimed = new ConcurrentLinkedQueue<>();
    private final Set<Integer> dropped = ConcurrentHashMap.newKeySet();
    private final AtomicLong count = new AtomicLong();

    Deletions(Database database) {
        this.database = database;
    }

    void drop(int shard) throws RocksDBException {
        try (var deletes = new WriteBatch()) {
            for (var family : List.of(Family.IDS, Family.LOOKUPS)) {
                deletes.deleteRange(database.handle(family), firstOf(shard), lastOf(shard));
            }
            database.db.write(database.unlogged, deletes);
        }
        onDeleted();
        dropped.add(shard);
    }

    /** It rises after any key has been deleted. */
    long count() {
        return count.get();
    }

    void onDeleted() {
        count.incrementAndGet();
    }

    /** The shards that were dropped since the last call. */
    List<Integer> takeDropped() {
        var shards = List.copyOf(dropped);
        dropped.removeAll(shards);
        return shards;
    }

    void reclaim(int shard) throws RocksDBException {
        for (var family : List.of(Family.IDS, Family.LOOKUPS)) {
            compact(database.handle(family), firstOf(shard), lastOf(shard));
        }
    }

    /** Erases from the first key to below the end. */
    void erase(Column column, byte[] first, byte[] end) throws RocksDBException {
        database.db.deleteRange(column.family(), database.unlogged, first, end);
        onDeleted();
        unreclaimed.add(() -> compact(column.family(), first, end));
    }

    /** Returns whether there was an erased range left. */
    boolean reclaimOneRange() throws RocksDBException {
        var next = unreclaimed.poll();
        if (next != null) {
            next.run();
        }
        return next != null;
    }

    private void compact(ColumnFamilyHandle family, byte[] first, byte[] last) throws RocksDBException {
        try (var options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
                .setAllowWriteStall(true)) {
            database.db.compactRange(family, first, last, options);
        }
        database.closeIdleIterators();
    }
}
