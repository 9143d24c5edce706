package ringwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. Left to itself, RocksDB unpacks 16 MB into the temporary folder and deletes it only at an
 * orderly exit, so a node that is killed again and again would fill the disk.
 */
final class RocksLibrary {
    private RocksLibrary() {}

    static void load() {
        try {
            var folder = Files.createTempDirectory("ringwatch-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            try (var unpacked = Files.newDirectoryStream(folder)) {
                for (var file : unpacked) {
                    Files.delete(file);
                }
            }
            Files.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot unpack RocksDB into the temporary folder", e);
        }
        RocksDB.loadLibrary();
    }
}
