package ringwatch.store.disk;

import java.nio.file.Path;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import ringwatch.base.files.Uncached;

/** The sorted files of an open store, for the scrub. */
record TableFiles(RocksDB db) {
    List<Path> live() {
        return db.getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .toList();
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
