package ringwatch.cluster.log.ratis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Carries requests for votes through a member that reaches the voters, but cannot win because its log is behind. The winner leads
 * until it misses its majority, and meanwhile sends that member its entries, after which that one can win.
 *
 * <p>Requests and answers pass unchanged, and name their candidate and voter themselves. So to Raft this is a network that may
 * deliver a message several times.
 */
record VoteDetour(Gate gate, MemberLinks peers, RaftServer.Division division) {
    /** Ordinary elections come first, since a winner that needed a detour may commit nothing. */
    private static final Duration LEADERLESS = Duration.ofSeconds(1);

    /** A silent voter must not make the candidate's connection to this member look stalled. */
    private static final Duration ONWARD_PATIENCE = Link.STALL.minusMillis(50);

    /** For a candidate. Gives the first vote that comes by any route, or else the direct route's refusal. */
    CompletableFuture<Message> ask(Seat voter, RequestVoteRequestProto request, Duration patience) {
        var bytes = request.toByteArray();
        var direct = peers.call(voter, new Message.Vote(bytes), patience);
        var candidate = division.getInfo().getRoleInfoProto().getCandidateInfo();
        if (candidate.getLastLeaderElapsedTimeMs() < LEADERLESS.toMillis()) {
            return direct;
        }
        var routes = new ArrayList<>(List.of(direct));
        for (var between : Seating.of(division.getRaftConf()).everyone()) {
            if (between.node() != voter.node() && between.node() != Seat.node(division.getId())) {
                routes.add(peers.call(between, new Message.PassOn(bytes), patience));
            }
        }
        return firstVote(routes);
    }

    private static CompletableFuture<Message> firstVote(List<CompletableFuture<Message>> routes) {
        var first = new CompletableFuture<Message>();
        var ends = routes.stream()
                .map(route -> route.thenAccept(answer -> {
                    if (answer instanceof Message.Vote) {
                        first.complete(answer);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(ends)
                .thenRun(() -> first.complete(routes.getFirst().join()));
        return first;
    }

    /**
     * For the member in between. It refuses until its guard lets it take the winner's entries. It also refuses once its log is as
     * advanced as the candidate's, so that its own turn comes.
     */
    CompletableFuture<Message> passOn(RequestVoteRequestProto request) {
        var voter = division.getRaftConf()
                .getPeer(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        var candidatesLast = Place.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        return voter != null && gate.isOpen() && Replica.last(division).isBelow(candidatesLast)
                ? peers.call(Seat.of(voter), new Message.Vote(request.toByteArray()), ONWARD_PATIENCE)
                : CompletableFuture.completedFuture(new Message.Refused("This member does not pass that request on"));
    }
}
