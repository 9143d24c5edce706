package ringwatch.cluster.log.ratis;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** Reads a member's entries. One that its disk does not give is put off until the {@link LogScrub} has seen to it. Any thread may call. */
final class EntryReader {
    private static final long NONE = Long.MIN_VALUE;

    private final AtomicLong putOff = new AtomicLong(NONE);

    /** Null if it is trimmed, put off, or past the log's end. */
    @Nullable
    LogEntryProto read(RaftLog log, long index) {
        try {
            return index == putOff.get() ? null : aboveTrimPoint(log, index);
        } catch (RaftLogIOException _) {
            putOff.compareAndSet(NONE, index);
            return null;
        }
    }

    OptionalLong putOff() {
        long index = putOff.get();
        return index == NONE ? OptionalLong.empty() : OptionalLong.of(index);
    }

    /** Throws if the entry that was put off still cannot be read. */
    void resume(RaftLog log) throws RaftLogIOException {
        var _ = aboveTrimPoint(log, putOff.get());
        putOff.set(NONE);
    }

    /** The point may pass the entry at any moment, so it is checked after a failure too. */
    private static @Nullable LogEntryProto aboveTrimPoint(RaftLog log, long index) throws RaftLogIOException {
        try {
            return index <= log.getSnapshotIndex() ? null : log.get(index);
        } catch (RaftLogIOException e) {
            if (index <= log.getSnapshotIndex()) {
                return null;
            }
            throw e;
        }
    }
}
