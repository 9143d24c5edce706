package ringwatch.base.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/**
 * An empty file by which a running node knows a folder for its own. Its time is the second of the last beat, so a copy has another
 * inode, or an earlier time. The time needs no room on a full disk, and no sync. Owned by one thread.
 */
public final class FolderMark {
    public static final String NAME = "pulse";

    private final Path file;
    private final Object inode;
    private long second;

    public FolderMark(Path file, long epochSecond) throws IOException {
        this.file = Files.write(file, new byte[0]);
        inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        stamp(epochSecond);
    }

    /** As {@link #requireOwn}, and then outdates every copy that was made before this second. */
    public void beat(long epochSecond) throws IOException {
        requireOwn();
        if (second != epochSecond) {
            stamp(epochSecond);
        }
    }

    /** Throws if the folder is no longer the one that this node has been writing to. */
    public void requireOwn() throws IOException {
        if (!isOwn()) {
            throw new IOException(
                    file.getParent()
                            + " was moved, deleted or overwritten while this node ran. Its next start catches up from the other nodes");
        }
    }

    private boolean isOwn() throws IOException {
        try {
            var found = Files.readAttributes(file, BasicFileAttributes.class);
            return inode.equals(found.fileKey()) && time().equals(found.lastModifiedTime());
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private void stamp(long epochSecond) throws IOException {
        second = epochSecond;
        Files.setLastModifiedTime(file, time());
    }

    private FileTime time() {
        return FileTime.from(second, TimeUnit.SECONDS);
    }
}
