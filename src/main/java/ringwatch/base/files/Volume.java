package ringwatch.base.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file system that a node writes to. Its edges, its facts and its log may share one, or each have their own. */
public interface Volume {
    /** With no more than this free, a volume is nearly full. It is for the log, the facts' compactions and what is under way. */
    long RESERVE_BYTES = 256 << 20;

    long freeBytes();

    /** Equal for folders that share a volume. The folder must exist for as long as the result is used. */
    static Volume of(Path folder) {
        record Mounted(FileStore store) implements Volume {
            @Override
            public long freeBytes() {
                try {
                    return store.getUsableSpace();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        try {
            return new Mounted(Files.getFileStore(folder));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
