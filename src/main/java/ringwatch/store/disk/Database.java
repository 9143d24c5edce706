package ringwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import ringwatch.base.model.Invariant;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactKey;
import ringwatch.store.WouldWait;

/** An open RocksDB. It is used only inside {@link #call} and {@link #step}, which guard it and translate its failures. */
final class Database implements AutoCloseable {
    interface Call<T extends @Nullable Object> {
        T run() throws RocksDBException;
    }

    interface Step {
        void run() throws RocksDBException;
    }

    /** The Java binding has one code for all errors of files. RocksDB's own words tell a failed read from a failed open or write. */
    private static final Pattern MISSING_OR_UNREADABLE =
            Pattern.compile("No such file|does not exist|While (pread|reading|prefetching)");

    /** In the default family. See {@link #ingest}. */
    private static final byte[] INGESTED = "ingested".getBytes(StandardCharsets.UTF_8);

    final RocksDB db;
    final WriteOptions unlogged;

    private final ReadOptions inMemory;
    private final Path folder;
    private final RocksSettings settings;
    private final FolderDisk files;
    private final FlushMark mark;
    private final ManifestWatch manifest = new ManifestWatch();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();

    /** Every call shares it and closing takes it alone, since a call into a closed RocksDB ends the process. */
    private final ReadWriteLock open = new ReentrantReadWriteLock();

    private final Map<Family, Compactions> compactions = new EnumMap<>(Family.class);
    private final List<IdleIterators> idleIterators = new CopyOnWriteArrayList<>();

    Database(Path folder, long memoryBytes) {
        this.folder = folder;
        ManifestFraming.requirePlainRecords(folder);
        files = new FolderDisk(folder);
        mark = new FlushMark(files);
        settings = new RocksSettings(memoryBytes);
        try {
            db = RocksDB.open(
                    settings.database(mark.sequence() == 0), folder.toString(), settings.families(), families);
        } catch (RocksDBException e) {
            settings.close();
            throw failure(folder, e);
        }
        unlogged = settings.own(new WriteOptions()).setDisableWAL(true);
        inMemory = settings.own(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
        try {
            mark.requireReachedBy(db, folder);
        } catch (Damaged e) {
            close();
            throw e;
        }
        for (var family : List.of(Family.IDS, Family.LOOKUPS)) {
            compactions.put(family, new Compactions(db, handle(family)));
            files.delete(draftOf(family));
        }
    }

    ColumnFamilyHandle handle(Family family) {
        return families.get(family.ordinal());
    }

    Column column(Family family) {
        return new Column(db, handle(family), unlogged, inMemory);
    }

    /** For one table of {@link Family#LOOKUPS}. They last until the next flush at most. */
    IdleIterators idleIterators(ReadTier tier) {
        var options = settings.own(new ReadOptions()).setPrefixSameAsStart(true).setReadTier(tier);
        idleIterators.add(new IdleIterators(column(Family.LOOKUPS), options));
        return idleIterators.getLast();
    }

    void closeIdleIterators() {
        idleIterators.forEach(IdleIterators::closeAll);
    }

    void flush() throws RocksDBException {
        long sequence = db.getLatestSequenceNumber();
        try (var options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            db.flush(options, families);
        }
        closeIdleIterators();
        manifest.look(db, folder);
        new TableFiles(db).requireInPlace();
        mark.raise(sequence);
    }

    /** One at a time for each family. */
    KeyWriter newFile(Family family) throws RocksDBException {
        // A draft that is left over may be a second name of a file in use, and so must not be overwritten.
        files.delete(draftOf(family));
        return new TableFileWriter(this, family, folder.resolve(draftOf(family)), settings.fileWriter(family));
    }

    /**
     * Moves a finished file in, which makes it durable at once. So all earlier writes are flushed first. A write follows it, so that
     * the next flush raises the {@link FlushMark} above it.
     */
    void ingest(Family family, Path file) throws RocksDBException {
        flush();
        try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
            db.ingestExternalFile(handle(family), List.of(file.toString()), options);
        }
        db.put(unlogged, INGESTED, FactKey.NONE);
        compactions(family).onIngested();
    }

    private static String draftOf(Family family) {
        return family.name().toLowerCase(Locale.ROOT) + ".draft";
    }

    Compactions compactions(Family family) {
        return Objects.requireNonNull(compactions.get(family));
    }

    void compact(Compaction when) throws RocksDBException {
        for (var ofFamily : compactions.values()) {
            ofFamily.set(when);
        }
    }

    boolean isCompacting() throws RocksDBException {
        return compactions(Family.IDS).isDue()
                || compactions(Family.LOOKUPS).isDue()
                || db.getLongProperty("rocksdb.num-running-compactions") > 0;
    }

    long cachedBytes() {
        return settings.cachedBytes();
    }

    long unflushedBytes() throws RocksDBException {
        return db.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables");
    }

    /** The files of level 0. A compaction writes them all anew before it deletes any. */
    long unmergedBytes() {
        return db.getLiveFilesMetaData().stream()
                .filter(file -> file.level() == 0)
                .mapToLong(LiveFileMetaData::size)
                .sum();
    }

    void step(Step step) {
        call(() -> {
            step.run();
            return true;
        });
    }

    <T extends @Nullable Object> T call(Call<T> call) {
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

    void ifOpen(Runnable task) {
        open.readLock().lock();
        try {
            if (db.isOwningHandle()) {
                task.run();
            }
        } finally {
            open.readLock().unlock();
        }
    }

    /** Waits for the calls in progress. Later ones throw. */
    @Override
    public void close() {
        open.writeLock().lock();
        try {
            closeIdleIterators();
            families.forEach(ColumnFamilyHandle::close);
            db.close();
            settings.close();
        } finally {
            open.writeLock().unlock();
        }
    }

    static RuntimeException failure(Path folder, RocksDBException e) {
        var cause = String.valueOf(e.getMessage());
        var code = e.getStatus() == null ? Status.Code.Undefined : e.getStatus().getCode();
        if (code == Status.Code.Incomplete && DiskWaits.areRefused()) {
            return new WouldWait();
        }
        if (code == Status.Code.Corruption
                || MISSING_OR_UNREADABLE.matcher(cause).find()) {
            return new Damaged("The facts in " + folder + " are damaged: " + cause, e);
        }
        return new UncheckedIOException(new IOException("Cannot use the facts in " + folder + ": " + cause, e));
    }
}
