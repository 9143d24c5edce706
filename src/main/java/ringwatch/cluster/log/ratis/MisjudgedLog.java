package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Folders;

/**
 * The releases of formats 1 and 2 took a sound log of format 3 for damaged, and moved it aside on every member at once. One that
 * is put back is at worst an old disk in the place of an empty one, and the guard makes both safe. If it really is damaged,
 * the {@link Inspection} moves it aside again.
 */
public final class MisjudgedLog {
    private static final Logger LOG = LoggerFactory.getLogger(MisjudgedLog.class);

    private MisjudgedLog() {}

    /** Before the log is opened. Does nothing if the member has taken any entry since. */
    public static void putBack(Path logFolder, UUID cluster) throws IOException {
        var aside = logFolder.resolve("damaged");
        if (!Files.isDirectory(aside.resolve("current"))) {
            return;
        }
        try (var folder = new LogFolder(logFolder, cluster)) {
            if (isBlank(folder)) {
                LOG.warn("The log is empty, and an earlier release moved one to {}. Putting that back", aside);
                FileUtils.deleteFully(folder.group());
                Files.move(aside, folder.group());
                Folders.force(folder.root());
            }
        }
    }

    private static boolean isBlank(LogFolder folder) throws IOException {
        for (var file : LogFolder.list(folder.segments())) {
            if (!SegmentContent.of(Files.readAllBytes(file)).entries().isEmpty()) {
                return false;
            }
        }
        return new TrimPoint(folder.trimPoints()).newest().equals(Place.NOWHERE);
    }
}
