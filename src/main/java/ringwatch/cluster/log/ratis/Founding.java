package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import ringwatch.base.files.Folders;

/**
 * One node's permission to help start a new log: a marker file, which the log deletes once this member holds a committed entry.
 * Without it an empty folder is a lost disk, and never the beginning of a second history.
 */
public final class Founding {
    private final Path marker;

    private Founding(Path marker) {
        this.marker = marker.toAbsolutePath();
    }

    static Founding marker(Path file) {
        return new Founding(file);
    }

    /**
     * A marker that cannot be deleted would outlive the node's disk, so it counts for nothing. To such a node its first start
     * and the loss of every disk look the same. An operator tells them apart, by making a marker in its data folder while it runs.
     *
     * @param fromInit the marker that the command which created the cluster has left among the node's settings
     */
    public static Founding of(Path fromInit, Path data) throws IOException {
        if (Files.exists(fromInit) && Files.isWritable(folderOf(fromInit))) {
            return new Founding(fromInit);
        }
        var byHand = new Founding(data.resolve("found"));
        // Whatever prepares the folder would make it at every start.
        byHand.end();
        return byHand;
    }

    boolean permitted() {
        return Files.exists(marker);
    }

    void end() throws IOException {
        if (Files.deleteIfExists(marker)) {
            Folders.force(folderOf(marker));
        }
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }
}
