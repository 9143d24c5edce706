package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Where tests cut a link or stall a disk, which Ratis's own sockets and files do not otherwise allow. */
interface Hazards {
    Hazards NONE = new Hazards() {};

    /** Whether a message from this node gets through. */
    default boolean hears(int node) {
        return true;
    }

    /** Those of a leader's entries that arrive, from the first on. */
    default List<LogEntryProto> takes(List<LogEntryProto> entries) {
        return entries;
    }

    /** Where a member listens, given where the others call it. */
    default int listeningPort(int calledPort) {
        return calledPort;
    }

    /** Runs on the thread that is about to force entries to disk. */
    default void beforeSync() throws IOException {}
}
