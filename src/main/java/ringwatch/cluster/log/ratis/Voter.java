package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Votes in Ratis's stead, by terms and logs alone, as in section 4.1 of Ongaro's thesis. Ratis also wants both the voter and the
 * candidate among the seats in the voter's log, which during a move may leave nobody who can be elected.
 *
 * <p>A pre-vote changes nothing here. Ratis restarts its election timer with each, so members that keep asking and can never win
 * would keep the one that can from standing.
 */
record Voter(RaftServer.Division division) {
    /** @param ended the role that this member had before */
    private record Cast(boolean isGranted, long term, CompletableFuture<?> ended) {}

    RequestVoteReplyProto answer(RequestVoteRequestProto request) throws IOException {
        var header = request.getServerRequest();
        var candidate = RaftPeerId.valueOf(header.getRequestorId());
        var own = Replica.last(division);
        boolean isFit =
                !Place.of(TermIndex.valueOf(request.getCandidateLastEntry())).isBelow(own);
        var cast = request.getPreVote()
                ? unchanged(isFit && missesALeader(candidate))
                : cast(request.getCandidateTerm(), isFit ? candidate : null);
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId())
                        .setSuccess(cast.isGranted))
                .setLastEntry(own.toTermIndex().toProto())
                .setTerm(cast.term)
                .build();
    }

    void moveToTerm(long term) throws IOException {
        if (division.getInfo().getCurrentTerm() < term) {
            cast(term, null);
        }
    }

    private boolean missesALeader(RaftPeerId candidate) throws IOException {
        var info = division.getInfo();
        synchronized (division) {
            if (info.isLeader()) {
                return !(Boolean) Fields.call(Moves.leaderState(division).orElseThrow(), "checkLeadership");
            }
            var heard = info.getRoleInfoProto().getFollowerInfo().getLeaderInfo();
            return !info.isFollower()
                    || info.getLeaderId() == null
                    || candidate.equals(info.getLeaderId())
                    || heard.getLastRpcElapsedTimeMs() >= division.properties().minRpcTimeoutMs();
        }
    }

    /** A candidate in Ratis raises its term under a lock of its own, and would do so after it had voted for a rival. */
    private Cast cast(long term, @Nullable RaftPeerId candidate) throws IOException {
        Cast cast = null;
        while (cast == null) {
            var election = electionsLock();
            synchronized (election) {
                synchronized (division) {
                    cast = election.equals(electionsLock()) ? decide(term, candidate) : null;
                }
            }
        }
        cast.ended.join();
        return cast;
    }

    private Object electionsLock() {
        return Optional.<Object>ofNullable(
                        ((AtomicReference<?>) Fields.get(Fields.get(division, "role"), "leaderElection")).get())
                .map(election -> Fields.get(election, "server"))
                .orElse(division);
    }

    private Cast decide(long term, @Nullable RaftPeerId candidate) throws IOException {
        var info = division.getInfo();
        if (!info.getLifeCycleState().isRunning()) {
            throw new RaftException("This member is starting or closing");
        }
        var state = Fields.get(division, "state");
        var chosen = Fields.find(state, "votedFor");
        if (term < info.getCurrentTerm()) {
            return unchanged(false);
        } else if (term == info.getCurrentTerm() && (chosen.isPresent() || info.getLeaderId() != null)) {
            return unchanged(chosen.filter(id -> id.equals(candidate)).isPresent());
        }
        var ended = (CompletableFuture<?>)
                Fields.call(division, "changeToFollower", term, true, false, "a vote", new AtomicBoolean());
        if (candidate != null) {
            Fields.call(state, "grantVote", candidate);
        }
        Fields.call(state, "persistMetadata");
        return new Cast(candidate != null, term, ended);
    }

    private Cast unchanged(boolean isGranted) {
        return new Cast(isGranted, division.getInfo().getCurrentTerm(), CompletableFuture.completedFuture(null));
    }
}
