package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Folders;

/**
 * One node's permission to help start a new log. The command that creates a cluster leaves a marker file for each node, with the
 * time in it. Without it an empty folder is a lost disk, and never the beginning of a second history.
 */
public final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

    /** A marker among read-only settings outlives the node's disk, so it lapses by itself. */
    private static final Duration READ_ONLY_LASTS = Duration.ofDays(1);

    private final Path marker;
    private final Path folder;
    private volatile boolean hasEnded;

    private Founding(Path marker) {
        this.marker = marker.toAbsolutePath();
        this.folder = Objects.requireNonNull(this.marker.getParent());
    }

    /** The permission holds while this file exists. The log deletes it once this member holds a committed entry. */
    public static Founding marker(Path file) {
        var founding = new Founding(file);
        if (Files.exists(file) && !founding.permitted()) {
            LOG.warn(
                    "{} is read-only and over a day old, so it no longer lets this node begin a log."
                            + " If the cluster has run, remove it. If not, make it writable for the first start, or run `init` anew",
                    file);
        }
        return founding;
    }

    boolean permitted() {
        return !hasEnded && Files.exists(marker) && (Files.isWritable(folder) || isFresh());
    }

    void end() throws IOException {
        if (Files.isWritable(folder)) {
            if (Files.deleteIfExists(marker)) {
                Folders.force(folder);
            }
        } else if (permitted()) {
            hasEnded = true;
            LOG.info("The log has begun. Remove {} from the read-only settings", marker);
        }
    }

    private boolean isFresh() {
        try {
            var made = Instant.parse(Files.readString(marker).strip());
            return Instant.now().isBefore(made.plus(READ_ONLY_LASTS));
        } catch (IOException | DateTimeParseException _) {
            return false;
        }
    }
}
