package ringwatch.store.disk;

import static ringwatch.store.disk.RocksSettings.FILTERED_PREFIX_BYTES;
import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.store.disk.StoredKeys.afterAllWith;
import static ringwatch.store.disk.StoredKeys.stored;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import ringwatch.base.model.Invariant;
import ringwatch.store.Damaged;
import ringwatch.store.FactStore;
import ringwatch.store.Ids;
import ringwatch.store.Scrub;
import ringwatch.store.Table;

/** Facts in RocksDB, with no write-ahead log. Closing does not flush. Any call may throw {@link Damaged}. */
public final class RocksFactStore implements FactStore, AutoCloseable {
    private final Database database;
    private final WriteBuffers writeBuffers;
    private final Deletions deletions;
    private final ExecutorService sorter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("sort").daemon().factory());

    private RocksFactStore(Database database, long memoryBytes) {
        this.database = database;
        Executor background = task -> sorter.execute(() -> database.ifOpen(task));
        writeBuffers = new WriteBuffers(database, memoryBytes, background);
        deletions = new Deletions(database);
    }

    /**
     * Opens the store in a folder, or makes a new one if the folder is missing or nothing was ever flushed to it.
     *
     * @param memoryBytes for unflushed facts and cached blocks. Filters and indexes take about 2 bytes a transfer more
     */
    public static RocksFactStore open(Path folder, long memoryBytes) {
        return new RocksFactStore(new Database(folder, memoryBytes), memoryBytes);
    }

    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        Invariant.check(table != Table.IDS, "ids are scanned");
        return database.<byte @Nullable []>call(
                () -> writeBuffers.of(table).get(shard, key, stored(shard, table, key)));
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        if (table != Table.IDS) {
            scanStored(shard, table, prefix, from, visitor);
            return;
        }
        Visitor onward = (key, value) -> Arrays.compareUnsigned(key, from) < 0 || visitor.visit(key, value);
        if (prefix.length == Ids.STEM_BYTES) {
            database.step(() -> writeBuffers.ids().find(shard, prefix, onward));
        } else {
            var first = Arrays.copyOf(from, Math.min(from.length, Ids.STEM_BYTES));
            scanStored(shard, table, prefix, first, IdIndex.unpacking(onward));
        }
    }

    private void scanStored(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        var storedPrefix = stored(shard, table, prefix);
        var start = Arrays.compareUnsigned(from, prefix) > 0 ? stored(shard, table, from) : storedPrefix;
        database.step(() -> {
            writeBuffers.drain(table);
            try (var end = new Slice(afterAllWith(storedPrefix));
                    var options = new ReadOptions()
                            .setIterateUpperBound(end)
                            .setTotalOrderSeek(storedPrefix.length < FILTERED_PREFIX_BYTES);
                    var facts = database.db.newIterator(database.familyOf(table), options)) {
                for (facts.seek(start); facts.isValid(); facts.next()) {
                    var key = facts.key();
                    if (!visitor.visit(Arrays.copyOfRange(key, HEADER_BYTES, key.length), facts.value())) {
                        break;
                    }
                }
                facts.status();
            }
        });
    }

    @Override
    public void write(List<Fact> batch) {
        database.step(() -> writeBuffers.add(batch));
    }

    /** Also gives back the disk space of the shards that were dropped. */
    @Override
    public void flush() {
        database.step(() -> {
            var dropped = deletions.takeDropped();
            writeBuffers.drainAll();
            database.flush();
            for (int shard : dropped) {
                deletions.reclaim(shard);
            }
        });
    }

    @Override
    public void drop(int shard) {
        // Looking also drains the write buffers, so nothing of the shard is written after the deletion.
        if (!isEmpty(shard)) {
            database.step(() -> deletions.drop(shard));
        }
    }

    @Override
    public void erase(List<Fact> gone) {
        database.step(() -> {
            try (var deletes = new WriteBatch()) {
                for (var fact : gone) {
                    Invariant.check(fact.table() != Table.IDS, "ids are not erased one by one");
                    writeBuffers.drain(fact.table());
                    deletes.delete(database.familyOf(fact.table()), stored(fact.shard(), fact.table(), fact.key()));
                }
                database.db.write(database.unlogged, deletes);
            }
        });
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        database.step(() -> {
            writeBuffers.drain(table);
            deletions.eraseBelow(shard, table, end);
        });
    }

    @Override
    public boolean reclaim() {
        return database.call(deletions::reclaimOneRange);
    }

    @Override
    public Scrub scrub() {
        var tables = new TableFiles(database.db);
        var files = new ArrayDeque<>(database.call(tables::live));
        return () -> files.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(database.call(() -> tables.verify(files.remove())));
    }

    /** Waits for the calls in progress. Later ones throw. */
    @Override
    public void close() {
        database.close();
        sorter.shutdown();
    }

    /** A range deletion slows every read until it is compacted away, so none is written in vain. */
    private boolean isEmpty(int shard) {
        var found = new ArrayList<byte[]>();
        for (var table : Table.values()) {
            scan(shard, table, new byte[0], new byte[0], (key, _) -> !found.add(key));
        }
        return found.isEmpty();
    }
}
