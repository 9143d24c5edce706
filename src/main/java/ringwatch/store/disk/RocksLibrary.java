package ringwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native code. The launcher puts it on the library path. Without that, RocksDB unpacks 16 MB into the temporary folder and deletes it only at an
 * orderly exit, so a node that is killed again and again would fill the disk.
 */
@SuppressWarnings("restricted") // Only this tells whether the library path has it.
final class RocksLibrary {
    private RocksLibrary() {}

    static void load() {
        try {
            System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
        } catch (UnsatisfiedLinkError _) {
            unpack();
        }
        RocksDB.loadLibrary();
    }

    private static void unpack() {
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
    }
}
