package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import ringwatch.base.files.FolderMark;
import ringwatch.base.files.Folders;
import ringwatch.store.disk.GraphFolder;

/**
 * Notices that a running node's folders were moved, deleted or overwritten by a copy. The node would go on writing to the files that
 * it has open, and count as a copy of what no start could find.
 *
 * <p>Each folder that may be a volume has a mark. The log keeps one more among its entries, whose folder it may replace itself. Owned
 * by one thread.
 */
final class Pulse {
    private final List<FolderMark> marks = new ArrayList<>();

    /** A copy by 0.2.0 has no pulse, but has this file. It is stamped only before it is locked, since closing it gives the lock up. */
    private final FolderMark logLock;

    /** Before the log is opened. */
    Pulse(Path log, GraphFolder graph, long epochSecond) throws IOException {
        for (var folder : List.of(log, graph.edges(), graph.facts())) {
            marks.add(new FolderMark(Folders.create(folder).resolve(FolderMark.NAME), epochSecond));
        }
        logLock = new FolderMark(log.resolve("lock"), epochSecond);
    }

    /** Throws if a folder is no longer the one that this node has been writing to. */
    void beat(long epochSecond) throws IOException {
        logLock.requireOwn();
        for (var mark : marks) {
            mark.beat(epochSecond);
        }
    }
}
