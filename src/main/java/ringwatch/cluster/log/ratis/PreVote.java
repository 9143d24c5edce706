package ringwatch.cluster.log.ratis;

import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Grants a follower's pre-votes in Ratis's stead. Ratis restarts its election timer with each, so members that keep asking
 * and can never win would keep the one that can from standing. A pre-vote binds nobody, and changes nothing here.
 */
final class PreVote {
    private PreVote() {}

    /** Empty for all that is left to Ratis: refusals, real votes, and members that have no such timer. */
    static Optional<RequestVoteReplyProto> grant(RequestVoteRequestProto request, RaftServer.Division division) {
        var header = request.getServerRequest();
        var last = Place.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        var own = Replica.last(division);
        if (!request.getPreVote()
                || !missesALeader(division)
                || division.getRaftConf().getPeer(RaftPeerId.valueOf(header.getRequestorId())) == null
                || last.isBelow(own)) {
            return Optional.empty();
        }
        return Optional.of(RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId())
                        .setSuccess(true))
                .setLastEntry(own.toTermIndex().toProto())
                .setTerm(division.getInfo().getCurrentTerm())
                .build());
    }

    private static boolean missesALeader(RaftServer.Division division) {
        var info = division.getInfo();
        if (!info.isFollower() || !info.getLifeCycleState().isRunning()) {
            return false;
        }
        long silentMillis =
                info.getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
        return info.getLeaderId() == null
                || silentMillis >= division.properties().minRpcTimeoutMs();
    }
}
