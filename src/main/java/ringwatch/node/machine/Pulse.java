package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import ringwatch.base.files.Folders;
import ringwatch.store.disk.GraphFolder;

/**
 * Notices that a running node's folders were moved, deleted or overwritten by a copy. The node would go on writing to the files that
 * it has open, and count as a copy of what no start could find.
 *
 * <p>Each folder that may be a volume has an empty file, whose time is the second of the last beat. A copy has another inode, or an
 * earlier time. The time needs no room on a full disk, and no sync. Owned by one thread.
 */
final class Pulse {
    private final List<Mark> marks = new ArrayList<>();

    /** A copy by 0.2.0 has no pulse, but has this file. It is stamped only before it is locked, since closing it gives the lock up. */
    private final Mark logLock;

    /** Before the log is opened. */
    Pulse(Path log, GraphFolder graph, long epochSecond) throws IOException {
        for (var folder : List.of(log, graph.edges(), graph.facts())) {
            marks.add(new Mark(Folders.create(folder).resolve(GraphFolder.PULSE), epochSecond));
        }
        logLock = new Mark(log.resolve("lock"), epochSecond);
    }

    /** Throws if a folder is no longer the one that this node has been writing to. */
    void beat(long epochSecond) throws IOException {
        logLock.requireOwn();
        for (var mark : marks) {
            mark.requireOwn();
            if (mark.second != epochSecond) {
                mark.stamp(epochSecond);
            }
        }
    }

    private static final class Mark {
        private final Path file;
        private final Object inode;
        private long second;

        Mark(Path file, long epochSecond) throws IOException {
            this.file = Files.write(file, new byte[0]);
            inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
            stamp(epochSecond);
        }

        void stamp(long epochSecond) throws IOException {
            second = epochSecond;
            Files.setLastModifiedTime(file, time());
        }

        void requireOwn() throws IOException {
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

        private FileTime time() {
            return FileTime.from(second, TimeUnit.SECONDS);
        }
    }
}
