package ringwatch.store.disk;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import ringwatch.store.Damaged;
import ringwatch.store.sequences.SegmentSalvage;

/**
 * Takes single shards' facts out of a damaged store, which it leaves as it is, into a new one. RocksDB's files hold many shards each,
 * and it could never merge a rotten one away, so their keys are copied. For one thread.
 */
public final class FactSalvage implements AutoCloseable {
    private static final long MEMORY_BYTES = 32 << 20;

    private final Path folder;
    private final RocksSettings settings = new RocksSettings(MEMORY_BYTES);
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB damaged;
    private final Database fresh;

    /** Throws {@link Damaged} if not even the list of the files can be trusted. */
    public FactSalvage(Path from, Path into) {
        folder = from;
        try {
            ManifestFraming.requirePlainRecords(from);
            // A file that cannot be opened then fails just the reads that need it.
            var options = settings.database(false).setParanoidChecks(false);
            damaged = RocksDB.openReadOnly(options, from.toString(), settings.families(), families);
        } catch (RocksDBException e) {
            settings.close();
            throw Database.failure(from, e);
        } catch (RuntimeException e) {
            settings.close();
            throw e;
        }
        try {
            new FlushMark(new FolderDisk(from)).requireReachedBy(damaged, from);
            fresh = new Database(into, MEMORY_BYTES);
        } catch (RuntimeException e) {
            closeDamaged();
            throw e;
        }
    }

    /** About how much room the keys of all shards take again, with a quarter more since their copies may be packed less tightly. */
    public static long bytesToCopy(Path from) {
        long bytes = new FolderDisk(from)
                .list().stream()
                        .filter(name -> name.endsWith(".sst"))
                        .mapToLong(name -> from.resolve(name).toFile().length())
                        .sum();
        return bytes + bytes / 4;
    }

    /**
     * Copies a shard's keys, and gives the names of its segments, which the caller must put beside them. If it throws {@link Damaged},
     * some of its keys may have been copied, but no segment is missed.
     */
    public List<String> take(int shard) {
        try (var files = new SegmentFolder(folder)) {
            var note = damaged.get(StoredKeys.firstOf(shard));
            var segments = note == null ? List.<String>of() : SegmentSalvage.verify(files, shard, note);
            copy(Family.IDS, shard);
            copy(Family.LOOKUPS, shard);
            if (note != null) {
                fresh.step(() -> fresh.db.put(fresh.unlogged, StoredKeys.firstOf(shard), note));
            }
            return segments;
        } catch (RocksDBException e) {
            throw Database.failure(folder, e);
        }
    }

    /** Forces what was taken to disk. */
    public void finish() {
        fresh.step(fresh::flush);
    }

    @Override
    public void close() {
        fresh.close();
        closeDamaged();
    }

    private void copy(Family family, int shard) throws RocksDBException {
        try (var first = new Slice(StoredKeys.firstOf(shard));
                var end = new Slice(StoredKeys.lastOf(shard));
                var options = new ReadOptions()
                        .setTotalOrderSeek(true)
                        .setFillCache(false)
                        .setIterateLowerBound(first)
                        .setIterateUpperBound(end);
                var keys = damaged.newIterator(families.get(family.ordinal()), options)) {
            keys.seekToFirst();
            keys.status();
            if (keys.isValid()) {
                try (var file = fresh.newFile(family)) {
                    for (; keys.isValid(); keys.next()) {
                        file.put(keys.key(), keys.value());
                    }
                    keys.status();
                    fresh.step(file::finish);
                }
            }
        }
    }

    private void closeDamaged() {
        families.forEach(ColumnFamilyHandle::close);
        damaged.close();
        settings.close();
    }
}
