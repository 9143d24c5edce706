package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import ringwatch.base.config.Sites;
import ringwatch.cluster.log.ReplicatedLog;

/** What a leader does besides sending entries: it gives way, and moves seats. Owned by the loop. */
final class LeaderDuties {
    /** After an election, and between changes. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    private final int node;
    private final Logger logger;
    private final Stopwatch sinceChange = new Stopwatch();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private int lastInvited = ReplicatedLog.NOBODY;

    /** The seats that the placement names, as of an entry of a term. */
    record Named(long term, List<Seat> seats, Sites sites) {}

    LeaderDuties(int node, Logger logger) {
        this.logger = logger;
        this.node = node;
    }

    void tick(Replica replica, Named named) {
        if (!replica.info().isLeader()) {
            sinceChange.reset();
        } else if (sinceChange.passed(SETTLE)
                && change.isDone()
                && named.term >= replica.info().getCurrentTerm()) {
            // A leader that is not named may first have to seat its successor.
            if (Seat.among(named.seats, node) || !handOver(replica, named.seats, ReplicatedLog.NOBODY)) {
                moveOneSeat(replica, named.seats, named.sites);
            }
        }
    }

    /**
     * Does nothing unless this member leads. If nobody is named, the follower with the longest log is the successor. Returns
     * whether there is one. One that is far behind is none, since Ratis takes no entry while it waits for the successor.
     */
    boolean handOver(Replica replica, List<Seat> named, int wanted) {
        var appenders = replica.rpc().appenders();
        var heir = appenders.followers().stream()
                .filter(follower -> wanted == ReplicatedLog.NOBODY || wanted == Seat.node(follower.getId()))
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < replica.longestSilenceMillis())
                .filter(follower ->
                        !Appender.isFarBehind(follower, replica.log().getLastCommittedIndex()))
                .filter(follower -> Seat.among(replica.seating().current(), Seat.node(follower.getId())))
                .filter(follower -> named.isEmpty() || Seat.among(named, Seat.node(follower.getId())))
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex));
        heir.ifPresent(successor -> {
            logger.info("Node {} passes the lead to node {}", node, successor.getId());
            appenders.expectHandOverTo(successor);
            begin(() -> replica.handOverTo(successor.getId()));
        });
        return heir.isPresent();
    }

    /** Ratis first catches the newcomer up, and then commits under both sets of five. A silent member leaves first. Newcomers
     * take turns, so that one which is down holds up no other.
     */
    private void moveOneSeat(Replica replica, List<Seat> named, Sites sites) {
        var seats = new ArrayList<>(replica.seating().current());
        var joining = named.stream()
                .filter(seat -> !Seat.among(seats, seat.node()))
                .min(Comparator.comparing((Seat seat) -> seat.node() <= lastInvited)
                        .thenComparingInt(Seat::node));
        if (joining.isEmpty()) {
            return;
        }
        lastInvited = joining.get().node();
        var leaving = replica.rpc().appenders().followers().stream()
                .filter(follower -> !Seat.among(named, Seat.node(follower.getId())))
                .filter(follower -> Seat.among(seats, Seat.node(follower.getId())))
                .filter(follower ->
                        sites.allowsStep(nodes(seats), nodes(named), Seat.node(follower.getId()), lastInvited))
                .min(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .map(follower -> Seat.node(follower.getId()));
        if (leaving.isEmpty()) {
            return;
        }
        seats.removeIf(seat -> seat.node() == leaving.get());
        seats.add(joining.get());

        logger.info(
                "Moving a seat in the log from node {} to node {}",
                leaving.get(),
                joining.get().node());
        begin(() -> replica.reseat(seats));
    }

    private static List<Integer> nodes(List<Seat> seats) {
        return seats.stream().map(Seat::node).toList();
    }

    private void begin(CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> attempt) {
        sinceChange.reset();
        try {
            change = attempt.get().thenAccept(reply -> {
                if (!reply.isSuccess()) {
                    logger.info("The change failed: {}", String.valueOf(reply.getException()));
                }
            });
        } catch (IOException e) {
            logger.info("The change was refused: {}", e.toString());
        }
    }
}
