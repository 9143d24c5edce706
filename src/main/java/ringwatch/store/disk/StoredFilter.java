package ringwatch.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.StringAppendOperator;
import ringwatch.base.files.Volume;
import ringwatch.store.Ids;

/**
 * Keeps {@link SeenIds} over a restart. Its file names the sorted files of ids that it <em>covers</em>, and an opening reads all the
 * others. A sorted file never changes, so that is right whoever wrote the store since, and however it stopped. A file that is missing,
 * torn, rotten or another store's covers nothing, and costs only time.
 */
final class StoredFilter {
    static final String FILE = "id-filter";

    /** It is stored again when the next opening would have to read an id for so many of its bytes. At full size that takes 2 s. */
    private static final int BYTES_PER_UNCOVERED_ID = 16;

    private static final int WORDS_AT_ONCE = 1 << 15;

    private final Database database;
    private final Path folder;
    private final IdIndex ids;
    private final SeenIds seen;
    private LongSet covered = LongSet.of();

    StoredFilter(Database database, Path folder, IdIndex ids, SeenIds seen) {
        this.database = database;
        this.folder = folder;
        this.ids = ids;
        this.seen = seen;
    }

    /** Before the store is used. When it returns, the filter has every id. */
    synchronized void load() throws RocksDBException {
        database.db.disableFileDeletions();
        var files = files();
        covered = read();
        if (covered.isEmpty() || seen.isWorn(idsIn(files))) {
            covered = LongSet.of();
            Arrays.fill(seen.words, 0);
        }
        // A failure is thrown only when no other thread reads any more.
        var failures = uncovered(files).parallelStream()
                .<RocksDBException>mapMulti((file, failed) -> {
                    try {
                        recall(file);
                    } catch (RocksDBException e) {
                        failed.accept(e);
                    }
                })
                .toList();
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        database.db.enableFileDeletions();
    }

    /** An id enters the filter before it enters any file, so the filter covers those that are listed before it is copied. */
    synchronized void storeIfDue() {
        var files = files();
        long filterBytes = (long) seen.words.length * Long.BYTES;
        if (idsIn(uncovered(files)) > filterBytes / BYTES_PER_UNCOVERED_ID
                && Volume.of(folder).freeBytes() > filterBytes + Volume.RESERVE_BYTES) {
            var names = files.stream().mapToLong(StoredFilter::fingerprint).toArray();
            // Its lock makes the writer's bits visible here.
            ids.recall(LongArrayList.of());
            var disk = new FolderDisk(folder);
            disk.delete(FILE);
            var out = disk.create(FILE);
            var checksum = new CRC32C();
            for (var part : List.of(new long[] {seen.layout(), names.length}, names, seen.words)) {
                for (int from = 0; from < part.length; from += WORDS_AT_ONCE) {
                    var bytes = bufferFor(part, from);
                    bytes.asLongBuffer().put(part, from, bytes.capacity() / Long.BYTES);
                    out.append(MemorySegment.ofBuffer(bytes));
                    checksum.update(bytes);
                }
            }
            out.append(MemorySegment.ofBuffer(ByteBuffer.allocate(Long.BYTES).putLong(0, checksum.getValue())));
            out.finish();
            covered = LongOpenHashSet.of(names);
        }
    }

    /** Fills the filter, and gives what it covers. If that is nothing, the filter may hold anything. */
    private LongSet read() {
        try (var in = FileChannel.open(folder.resolve(FILE))) {
            var checksum = new CRC32C();
            var header = read(in, new long[2], checksum);
            if (header[0] != seen.layout() || header[1] != in.size() / Long.BYTES - seen.words.length - 3) {
                return LongSet.of();
            }
            var names = read(in, new long[Math.toIntExact(header[1])], checksum);
            read(in, seen.words, checksum);
            return checksum.getValue() == read(in, new long[1], checksum)[0]
                    ? new LongOpenHashSet(names)
                    : LongSet.of();
        } catch (IOException _) {
            return LongSet.of();
        }
    }

    private static long[] read(FileChannel in, long[] part, CRC32C checksum) throws IOException {
        for (int from = 0; from < part.length; from += WORDS_AT_ONCE) {
            var bytes = bufferFor(part, from);
            while (bytes.hasRemaining()) {
                if (in.read(bytes) < 0) {
                    throw new IOException("The file ends too soon");
                }
            }
            bytes.flip().asLongBuffer().get(part, from, bytes.capacity() / Long.BYTES);
            checksum.update(bytes);
        }
        return part;
    }

    private static ByteBuffer bufferFor(long[] part, int from) {
        return ByteBuffer.allocate(Math.min(part.length - from, WORDS_AT_ONCE) * Long.BYTES);
    }

    private void recall(LiveFileMetaData file) throws RocksDBException {
        try (var appending = new StringAppendOperator("");
                var options = new Options().setMergeOperator(appending);
                var reader = new SstFileReader(options);
                var once = new ReadOptions().setFillCache(false)) {
            reader.open(Path.of(file.path(), file.fileName()).toString());
            try (var keys = reader.newIterator(once)) {
                var key = ByteBuffer.allocate(HEADER_BYTES + Ids.STEM_BYTES);
                var places = new LongArrayList();
                for (keys.seekToFirst(); keys.isValid(); keys.next()) {
                    keys.key(key.clear());
                    places.add(IdIndex.placeOfStored(key.array()));
                    if (places.size() == WORDS_AT_ONCE) {
                        ids.recall(places);
                        places.clear();
                    }
                }
                keys.status();
                ids.recall(places);
            }
        }
    }

    private List<LiveFileMetaData> files() {
        return database.db.getLiveFilesMetaData().stream()
                .filter(file -> Arrays.equals(file.columnFamilyName(), Family.IDS.storedName()))
                .toList();
    }

    private List<LiveFileMetaData> uncovered(List<LiveFileMetaData> files) {
        return files.stream()
                .filter(file -> !covered.contains(fingerprint(file)))
                .toList();
    }

    private static long idsIn(List<LiveFileMetaData> files) {
        return files.stream().mapToLong(LiveFileMetaData::numEntries).sum();
    }

    /** A name alone would come again in a store that was put back to an earlier state. */
    private static long fingerprint(LiveFileMetaData file) {
        var traits = List.of(
                file.fileName(),
                file.size(),
                file.largestSeqno(),
                Arrays.toString(file.smallestKey()),
                Arrays.toString(file.largestKey()));
        return UUID.nameUUIDFromBytes(traits.toString().getBytes(UTF_8)).getMostSignificantBits();
    }
}
