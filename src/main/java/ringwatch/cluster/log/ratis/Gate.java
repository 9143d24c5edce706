package ringwatch.cluster.log.ratis;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member may do, given what its guard has learned. It starts shut: the member neither votes, stands nor
 * acknowledges. Any thread may call.
 */
final class Gate {
    private static final GuardRule.Floor SHUT =
            new GuardRule.Floor(Long.MAX_VALUE, new Place(Long.MAX_VALUE, Long.MAX_VALUE));

    private volatile GuardRule.Floor floor = SHUT;
    private volatile boolean counts;

    synchronized void open(GuardRule.Floor learned) {
        floor = learned;
    }

    synchronized void shut() {
        floor = SHUT;
        counts = false;
    }

    /** Once its own log reaches the floor, Raft's usual comparison of logs protects all that the floor did. */
    synchronized void onLogEndsAt(Place last) {
        counts |= !last.isBelow(floor.last());
    }

    boolean isOpen() {
        return !floor.equals(SHUT);
    }

    /** Whether a member that has synced and committed all through an index lacks nothing that it ever acknowledged. */
    boolean isReachedBy(long committed) {
        return counts && committed >= floor.last().index();
    }

    boolean counts() {
        return counts;
    }

    /** Once Ratis itself has reached the floor's term it refuses older leaders, and tells them why, so that they step down. */
    void admitLeader(long leaderTerm, long ownTerm) throws RaftException {
        refuseUnless(Math.max(leaderTerm, ownTerm) >= floor.term(), "this leader");
    }

    /** For a request in either direction. This member may have voted in any term up to the floor, and forgotten. */
    void admitVote(RequestVoteRequestProto request) throws RaftException {
        var known = floor;
        var last = Place.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        boolean newTerm = request.getPreVote() || request.getCandidateTerm() > known.term();
        refuseUnless(newTerm && (counts || !last.isBelow(known.last())), "this candidate");
    }

    void admitHandOver() throws RaftException {
        refuseUnless(counts, "to take the lead");
    }

    private static void refuseUnless(boolean admitted, String what) throws RaftException {
        if (!admitted) {
            throw new RaftException("The guard against old disks refuses " + what);
        }
    }
}
