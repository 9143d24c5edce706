package ringwatch.store.disk;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Scrub;
import ringwatch.store.Table;
import ringwatch.store.legacy.EarlierSequences;
import ringwatch.store.sequences.KeyedStore;

/** Facts in RocksDB, with no write-ahead log. Closing does not flush. Any call may throw {@link Damaged}. */
final class RocksFactStore implements KeyedStore, AutoCloseable {
    /** In RocksDB's default family, which is flushed as one with the others. A note's key there is its shard's byte. */
    private static final byte[] LABEL = "label".getBytes(StandardCharsets.UTF_8);

    /** The filter of ids takes this part of its memory once more, on the heap. At full size that is 14 bits an id. */
    private static final int SEEN_IDS_DIVISOR = 4;

    private final Database database;
    private final StoredTables tables;
    private final Deletions deletions;
    private final StoredFilter filter;

    private final ExecutorService sorter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("sort").daemon().factory());

    /** As of the last flush, since it takes a look at every file. */
    private volatile long unmergedBytes;

    private RocksFactStore(Database database, Path folder, long memoryBytes) {
        this.database = database;
        Executor background = task -> sorter.execute(() -> database.ifOpen(task));
        deletions = new Deletions(database);
        var seen = new SeenIds(memoryBytes / SEEN_IDS_DIVISOR);
        tables = new StoredTables(database, deletions, seen, memoryBytes, background);
        filter = new StoredFilter(database, folder, tables.ids(), seen);
        database.step(filter::load);
        unmergedBytes = database.call(database::unmergedBytes);
    }

    /**
     * Opens the store in a folder, or makes a new one if the folder is missing or nothing was ever flushed to it.
     *
     * @param memoryBytes for unflushed facts and cached blocks. Filters and indexes take about 2 bytes a transfer more
     */
    static RocksFactStore open(Path folder, long memoryBytes) {
        var database = new Database(folder, memoryBytes);
        try {
            return new RocksFactStore(database, folder, memoryBytes);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Changes no file, whereas {@link #open} deletes every table that an old or torn manifest does not name. */
    static Optional<byte[]> labelIn(Path folder) {
        RocksLibrary.load();
        ManifestFraming.requirePlainRecords(folder);
        try (var options = new Options();
                var db = RocksDB.openReadOnly(options, folder.toString())) {
            return Optional.ofNullable(db.get(LABEL));
        } catch (RocksDBException e) {
            throw Database.failure(folder, e);
        }
    }

    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        return database.<byte @Nullable []>call(() -> tables.of(table).get(shard, key));
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        var start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
        database.step(() -> tables.of(table).scan(shard, prefix, start, visitor));
    }

    /** A prefix that is too short for the filters is lengthened by the bytes that all the numbers begin with, if that is enough. */
    @Override
    public void scanNumbers(int shard, Table table, byte[] prefix, long after, long through, Visitor visitor) {
        if (after < through) {
            var first = FactKey.of(prefix, after + 1);
            int filtered = RocksSettings.FILTERED_PREFIX_BYTES - StoredKeys.HEADER_BYTES;
            boolean canGrow = prefix.length < filtered
                    && first.length >= filtered
                    && Arrays.equals(first, 0, filtered, FactKey.of(prefix, through), 0, filtered);
            var shared = canGrow ? Arrays.copyOf(first, filtered) : prefix;
            scan(
                    shard,
                    table,
                    shared,
                    first,
                    (key, value) -> FactKey.number(key) <= through && visitor.visit(key, value));
        }
    }

    @Override
    public void write(List<Fact> batch) {
        database.step(() -> tables.add(batch));
    }

    @Override
    public void writeFetched(List<Fact> page) {
        database.step(() -> tables.addFetched(page));
    }

    @Override
    public void onFetched() {
        database.step(tables::drainAll);
    }

    /** Also gives back the disk space of the shards that were dropped. */
    @Override
    public void flush() {
        database.step(() -> {
            var dropped = deletions.takeDropped();
            tables.drainAll();
            database.flush();
            for (int shard : dropped) {
                deletions.reclaim(shard);
            }
            filter.storeIfDue();
            unmergedBytes = database.unmergedBytes();
        });
    }

    /** About how much more room the facts that it has already taken will need, for their flush and their first compaction. */
    long owedBytes() {
        // In the order that a fact moves, so that none is missed.
        return tables.bufferedBytes() + database.call(database::unflushedBytes) + unmergedBytes;
    }

    long cachedBytes() {
        return database.call(database::cachedBytes);
    }

    /** The memory of the filters and indexes, which lie outside the cache. */
    long indexBytes() {
        return database.call(() -> database.db.getAggregatedLongProperty("rocksdb.estimate-table-readers-mem"));
    }

    @Override
    public Optional<byte[]> readLabel() {
        return database.call(() -> Optional.ofNullable(database.db.get(LABEL)));
    }

    @Override
    public void label(byte[] note) {
        database.step(() -> database.db.put(database.unlogged, LABEL, note));
    }

    @Override
    public Optional<byte[]> readNote(int shard) {
        return database.call(() -> Optional.ofNullable(database.db.get(StoredKeys.firstOf(shard))));
    }

    @Override
    public void note(int shard, byte[] note) {
        database.step(() -> database.db.put(database.unlogged, StoredKeys.firstOf(shard), note));
    }

    /** The single facts are the older ones. */
    void moveEarlierSequencesInto(FactStore facts, long stepBytes) {
        var earlier = new EarlierSequences(database.db, database.unlogged, facts, stepBytes);
        database.step(() -> {
            earlier.move(database.handle(Family.SEQUENCES), EarlierSequences.Layout.SINGLE_FACTS);
            earlier.move(database.handle(Family.PACKS), EarlierSequences.Layout.PACKS);
            unmergedBytes = database.unmergedBytes();
        });
    }

    @Override
    public void drop(int shard) {
        // A range deletion slows every read until it is compacted away, so none is written in vain.
        if (!isEmpty(shard)) {
            database.step(() -> {
                // So that nothing of the shard is written after the deletion.
                tables.drainAll();
                deletions.drop(shard);
            });
        }
    }

    @Override
    public void erase(List<Fact> gone) {
        gone.stream()
                .collect(Collectors.groupingBy(Fact::table))
                .forEach((table, facts) -> database.step(() -> tables.of(table).erase(facts)));
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        database.step(() -> tables.of(table).eraseBelow(shard, end));
    }

    @Override
    public boolean reclaim() {
        return database.call(deletions::reclaimOneRange);
    }

    @Override
    public void compact(Compaction when) {
        database.step(() -> database.compact(when));
    }

    @Override
    public boolean isCompacting() {
        return database.call(database::isCompacting);
    }

    @Override
    public BitSet certainlyNewIds(int[] shards, byte[][] digests) {
        return tables.ids().certainlyNew(shards, digests);
    }

    @Override
    public Scrub scrub() {
        var tableFiles = new TableFiles(database.db);
        var files = new ArrayDeque<>(database.call(tableFiles::live));
        return () -> files.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(database.call(() -> tableFiles.verify(files.remove())));
    }

    /** Waits for the calls in progress. Later ones throw. */
    @Override
    public void close() {
        database.close();
        sorter.shutdown();
    }
}
