package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import ringwatch.base.files.Folders;

/**
 * One node's permission to help start a new log. The command that creates a cluster leaves a marker file for each node.
 * Without it an empty folder is a lost disk, and never the beginning of a second history.
 */
public final class Founding {
    private final Path marker;

    private Founding(Path marker) {
        this.marker = marker.toAbsolutePath();
    }

    /** The permission holds while this file exists. The log deletes it once this member holds a committed entry. */
    public static Founding marker(Path file) {
        return new Founding(file);
    }

    boolean permitted() {
        return Files.exists(marker);
    }

    void end() throws IOException {
        if (Files.deleteIfExists(marker)) {
            Folders.force(Objects.requireNonNull(marker.getParent()));
        }
    }
}
