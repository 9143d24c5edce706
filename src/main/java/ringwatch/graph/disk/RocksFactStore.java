package ringwatch.graph.disk;

import static ringwatch.graph.disk.RocksSettings.FILTERED_PREFIX_BYTES;
import static ringwatch.graph.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.graph.disk.StoredKeys.afterAllWith;
import static ringwatch.graph.disk.StoredKeys.firstOf;
import static ringwatch.graph.disk.StoredKeys.lastOf;
import static ringwatch.graph.disk.StoredKeys.stored;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import ringwatch.graph.Damaged;
import ringwatch.graph.FactStore;
import ringwatch.graph.Ids;
import ringwatch.graph.Scrub;
import ringwatch.graph.Table;
import ringwatch.model.Invariant;

/** Facts in RocksDB, with no write-ahead log. Closing does not flush. Any call may throw {@link Damaged}. */
public final class RocksFactStore implements FactStore, AutoCloseable {
    private interface Call<T extends @Nullable Object> {
        T run() throws RocksDBException;
    }

    private interface Step {
        void run() throws RocksDBException;
    }

    private static final Comparator<Fact> BY_PLACE =
            Comparator.comparing(Fact::table).thenComparingInt(Fact::shard);

    private final Path folder;
    private final RocksSettings settings;
    private final FlushMark mark;
    private final RocksDB db;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final WriteOptions unlogged;
    private final Queue<Step> unreclaimed = new ConcurrentLinkedQueue<>();
    private final Stages stages;
    private final ExecutorService sorter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("sort").daemon().factory());
    private final Set<Integer> droppedSinceFlush = ConcurrentHashMap.newKeySet();

    /** Every call shares it and closing takes it alone, since a call into a closed RocksDB ends the process. */
    private final ReadWriteLock open = new ReentrantReadWriteLock();

    private RocksFactStore(Path folder, RocksSettings settings, FlushMark mark, long memoryBytes)
            throws RocksDBException {
        this.folder = folder;
        this.settings = settings;
        this.mark = mark;
        db = RocksDB.open(settings.database(mark.sequence() == 0), folder.toString(), settings.families(), families);
        unlogged = settings.own(new WriteOptions()).setDisableWAL(true);
        Executor background = task -> sorter.execute(() -> ifOpen(task));
        stages = Stages.of(columnOf(Table.IDS), columnOf(Table.REFERENCE), memoryBytes, background);
    }

    /**
     * Opens the store in a folder, or makes a new one if the folder is missing or nothing was ever flushed to it.
     *
     * @param memoryBytes for unflushed facts and cached blocks. Filters and indexes take about 2 bytes a transfer more
     */
    public static RocksFactStore open(Path folder, long memoryBytes) {
        var mark = new FlushMark(new FolderDisk(folder));
        var settings = new RocksSettings(memoryBytes);
        RocksFactStore facts;
        try {
            facts = new RocksFactStore(folder, settings, mark, memoryBytes);
        } catch (RocksDBException e) {
            settings.close();
            throw failure(folder, e);
        }
        if (facts.db.getLatestSequenceNumber() < mark.sequence()) {
            facts.close();
            throw new Damaged("The facts in " + folder + " lack writes that were flushed");
        }
        return facts;
    }

    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        Invariant.check(table != Table.IDS, "ids are scanned");
        return this.<byte @Nullable []>call(() -> {
            stages.drain(table);
            return db.get(familyOf(table), stored(shard, table, key));
        });
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        if (table != Table.IDS) {
            scanStored(shard, table, prefix, from, visitor);
            return;
        }
        Visitor onward = (key, value) -> Arrays.compareUnsigned(key, from) < 0 || visitor.visit(key, value);
        if (prefix.length == Ids.STEM_BYTES) {
            step(() -> stages.ids().find(shard, prefix, onward));
        } else {
            var first = Arrays.copyOf(from, Math.min(from.length, Ids.STEM_BYTES));
            scanStored(shard, table, prefix, first, IdIndex.unpacking(onward));
        }
    }

    private void scanStored(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        var storedPrefix = stored(shard, table, prefix);
        var start = Arrays.compareUnsigned(from, prefix) > 0 ? stored(shard, table, from) : storedPrefix;
        step(() -> {
            stages.drain(table);
            try (var end = new Slice(afterAllWith(storedPrefix));
                    var options = new ReadOptions()
                            .setIterateUpperBound(end)
                            .setTotalOrderSeek(storedPrefix.length < FILTERED_PREFIX_BYTES);
                    var facts = db.newIterator(familyOf(table), options)) {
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
        step(() -> {
            try (var puts = new WriteBatch()) {
                // Facts of one shard and table mostly lie side by side, and RocksDB then finds their place only once.
                for (var fact : batch.stream()
                        .filter(fact -> !Stages.takes(fact))
                        .sorted(BY_PLACE)
                        .toList()) {
                    puts.put(familyOf(fact.table()), stored(fact.shard(), fact.table(), fact.key()), fact.value());
                }
                db.write(unlogged, puts);
            }
            stages.add(batch);
        });
    }

    /** Also gives back the disk space of the shards that were dropped. */
    @Override
    public void flush() {
        step(() -> {
            var dropped = List.copyOf(droppedSinceFlush);
            droppedSinceFlush.removeAll(dropped);
            stages.drainAll();
            long sequence = db.getLatestSequenceNumber();
            try (var options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                db.flush(options, families);
            }
            mark.raise(sequence);
            for (int shard : dropped) {
                compact(shard);
            }
        });
    }

    @Override
    public void drop(int shard) {
        // Looking also drains the stages, so nothing of the shard is written after the deletion.
        if (isEmpty(shard)) {
            return;
        }
        step(() -> {
            try (var deletes = new WriteBatch()) {
                for (var family : Family.values()) {
                    deletes.deleteRange(families.get(family.ordinal()), firstOf(shard), lastOf(shard));
                }
                db.write(unlogged, deletes);
            }
        });
        droppedSinceFlush.add(shard);
    }

    @Override
    public void erase(List<Fact> gone) {
        step(() -> {
            try (var deletes = new WriteBatch()) {
                for (var fact : gone) {
                    Invariant.check(fact.table() != Table.IDS, "ids are not erased one by one");
                    stages.drain(fact.table());
                    deletes.delete(familyOf(fact.table()), stored(fact.shard(), fact.table(), fact.key()));
                }
                db.write(unlogged, deletes);
            }
        });
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        var first = stored(shard, table, new byte[0]);
        var last = stored(shard, table, end);
        step(() -> {
            stages.drain(table);
            db.deleteRange(familyOf(table), unlogged, first, last);
        });
        unreclaimed.add(() -> compact(familyOf(table), first, last));
    }

    @Override
    public boolean reclaim() {
        var next = Optional.ofNullable(unreclaimed.poll());
        next.ifPresent(this::step);
        return next.isPresent();
    }

    @Override
    public Scrub scrub() {
        var tables = new TableFiles(db);
        var files = new ArrayDeque<>(call(tables::live));
        return () ->
                files.isEmpty() ? OptionalLong.empty() : OptionalLong.of(call(() -> tables.verify(files.remove())));
    }

    /** Waits for the calls in progress. Later ones throw. */
    @Override
    public void close() {
        open.writeLock().lock();
        try {
            sorter.shutdown();
            families.forEach(ColumnFamilyHandle::close);
            db.close();
            settings.close();
        } finally {
            open.writeLock().unlock();
        }
    }

    private void ifOpen(Runnable task) {
        open.readLock().lock();
        try {
            if (db.isOwningHandle()) {
                task.run();
            }
        } finally {
            open.readLock().unlock();
        }
    }

    private Column columnOf(Table table) {
        return new Column(db, familyOf(table), unlogged);
    }

    private void compact(int shard) throws RocksDBException {
        for (var family : Family.values()) {
            compact(families.get(family.ordinal()), firstOf(shard), lastOf(shard));
        }
    }

    private void compact(ColumnFamilyHandle family, byte[] first, byte[] last) throws RocksDBException {
        try (var options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
                .setAllowWriteStall(true)) {
            db.compactRange(family, first, last, options);
        }
    }

    /** A range deletion slows every read until it is compacted away, so none is written in vain. */
    private boolean isEmpty(int shard) {
        var found = new ArrayList<byte[]>();
        for (var table : Table.values()) {
            scan(shard, table, new byte[0], new byte[0], (key, _) -> !found.add(key));
        }
        return found.isEmpty();
    }

    private ColumnFamilyHandle familyOf(Table table) {
        return families.get(Family.of(table).ordinal());
    }

    private void step(Step step) {
        call(() -> {
            step.run();
            return true;
        });
    }

    private <T extends @Nullable Object> T call(Call<T> call) {
        open.readLock().lock();
        try {
            Invariant.check(db.isOwningHandle(), "the facts are open");
            return call.run();
        } catch (RocksDBException e) {
            throw failure(folder, e);
        } finally {
            open.readLock().unlock();
        }
    }

    private static RuntimeException failure(Path folder, RocksDBException e) {
        var cause = String.valueOf(e.getMessage());
        boolean corrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
        // The Java binding has no code for a missing file.
        if (corrupt || cause.contains("No such file") || cause.contains("does not exist")) {
            return new Damaged("The facts in " + folder + " are damaged: " + cause, e);
        }
        return new UncheckedIOException(new IOException("Cannot use the facts in " + folder + ": " + cause, e));
    }
}
