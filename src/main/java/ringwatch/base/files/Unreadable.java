package ringwatch.base.files;

import java.io.IOException;
import java.nio.file.Path;

/** A file could be opened, but its bytes cannot be had, as when a sector is bad. That is damage, unlike a wrong owner. */
public final class Unreadable extends IOException {
    Unreadable(Path file, IOException cause) {
        super("The file " + file + " cannot be read: " + cause.getMessage(), cause);
    }
}
