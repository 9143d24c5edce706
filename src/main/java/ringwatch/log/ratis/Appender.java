package ringwatch.log.ratis;

import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** The leader's stream to one follower. It adds prompt notices of commits, and copes with a log that has shrunk. */
final class Appender extends GrpcLogAppender {
    /** Ratis loses a wake-up that comes just before it starts to wait. This bounds the delay. */
    private static final long MAX_WAIT_MILLIS = 10;

    private final Consumer<Throwable> fatal;

    /** Lowering the match index takes the next index through zero, which the stream's thread must not see. */
    private final Object rewinding = new Object();

    /** The highest commit that was sent. Owned by the stream's thread. */
    private long told = RaftLog.INVALID_LOG_INDEX;

    /** Without a stream Ratis never waits, and would spin while a follower is down. Owned by the stream's thread. */
    private boolean hadNothingToSend;

    Appender(RaftServer.Division division, LeaderState leader, FollowerInfo follower, Consumer<Throwable> fatal) {
        super(division, leader, follower);
        this.fatal = fatal;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return GatedRpc.of(getServer()).grpc();
    }

    @Override
    public boolean shouldSendAppendEntries() {
        return super.shouldSendAppendEntries() || committedThere() > told;
    }

    @Override
    public long getWaitTimeMs() {
        return Math.clamp(super.getWaitTimeMs(), hadNothingToSend ? 1 : 0, MAX_WAIT_MILLIS);
    }

    /** A commit rides on the next entries. If there are none it goes alone, without waiting for a heartbeat. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        long committed = committedThere();
        var request = nextRequest(callId, heartbeat);
        boolean saysNothing = request == null || (!request.hasPreviousLog() && request.getEntriesCount() == 0);
        if (saysNothing && committed > told) {
            request = getLeaderState()
                    .newAppendEntriesRequestProto(getFollower(), List.of(), getPrevious(committed + 1), callId);
        }
        hadNothingToSend = request == null;
        if (request != null) {
            told = Math.max(told, Math.max(committed, request.getLeaderCommit()));
        }
        return request;
    }

    private @Nullable AppendEntriesRequestProto nextRequest(long callId, boolean heartbeat) throws RaftLogIOException {
        synchronized (rewinding) {
            long next = getFollower().getNextIndex();
            try {
                return super.newAppendEntriesRequest(callId, heartbeat);
            } catch (RaftLogIOException e) {
                // Without a cause the entry was merely gone, not unreadable.
                if (e.getCause() != null && next > getRaftLog().getSnapshotIndex() && isRunning()) {
                    fatal.accept(e);
                }
                throw e;
            }
        }
    }

    private long committedThere() {
        return Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
    }

    /** Ratis never believes that a follower holds less than it has acknowledged, and would skip the gap for ever. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        synchronized (rewinding) {
            if (replyNextIndex <= getFollower().getMatchIndex()) {
                getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
                getFollower().setNextIndex(replyNextIndex);
            }
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /** What is left below a trim point that came from another leader may never have been committed. None is sent. */
    @Override
    public boolean shouldInstallSnapshot(boolean hasSnapshot) {
        synchronized (rewinding) {
            return super.shouldInstallSnapshot(hasSnapshot)
                    || getFollower().getNextIndex() <= getRaftLog().getSnapshotIndex();
        }
    }

    @Override
    public @Nullable TermIndex getPrevious(long nextIndex) {
        var point = getServer().getStateMachine().getLatestSnapshot();
        if (point == null || nextIndex - 1 > point.getIndex()) {
            return super.getPrevious(nextIndex);
        }
        return nextIndex - 1 == point.getIndex() ? point.getTermIndex() : null;
    }
}
