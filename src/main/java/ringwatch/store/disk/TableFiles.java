package ringwatch.store.disk;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import ringwatch.base.files.Uncached;
import ringwatch.store.Damaged;

/** The sorted files of an open store. */
record TableFiles(RocksDB db) {
    List<Path> live() {
        return db.getLiveFilesMetaData().stream().map(TableFiles::pathOf).toList();
    }

    /** RocksDB keeps them open, and so misses none before its next start. A compaction may replace one during the look. */
    void requireInPlace() {
        var odd = db.getLiveFilesMetaData().stream()
                .filter(file -> pathOf(file).toFile().length() != file.size())
                .map(TableFiles::pathOf)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!odd.isEmpty()) {
            odd.retainAll(live());
        }
        if (!odd.isEmpty()) {
            throw new Damaged(odd.first() + " was deleted or replaced while this node ran");
        }
    }

    private static Path pathOf(LiveFileMetaData file) {
        return Path.of(file.path(), file.fileName());
    }

    /** Reads all of a file, and gives its size. */
    long verify(Path file) throws RocksDBException {
        try (var options = new Options().setUseDirectReads(Uncached.works(file));
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
            return file.toFile().length();
        } catch (RocksDBException e) {
            if (live().contains(file)) {
                throw e;
            }
            return 0; // A compaction has replaced it.
        }
    }
}
