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
import ringwatch.cluster.log.ReplicatedLog;

/** What a leader does besides sending entries: it gives way, and moves seats. Owned by the loop. */
final class LeaderDuties {
    /** Lets a new leader's node catch up and name the right seats. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    private final int node;
    private final Logger logger;
    private final Stopwatch sinceChange = new Stopwatch();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    LeaderDuties(int node, Logger logger) {
        this.logger = logger;
        this.node = node;
    }

    void tick(Replica replica, List<Seat> named) {
        if (!replica.info().isLeader()) {
            sinceChange.reset();
        } else if (sinceChange.passed(SETTLE) && change.isDone() && !named.isEmpty()) {
            if (Seat.among(named, node)) {
                moveOneSeat(replica, named);
            } else {
                handOver(replica, named, ReplicatedLog.NOBODY);
            }
        }
    }

    /** Does nothing unless this member leads. If nobody is named, the follower with the longest log is the successor. */
    void handOver(Replica replica, List<Seat> named, int wanted) {
        var appenders = replica.rpc().appenders();
        appenders.followers().stream()
                .filter(follower -> wanted == ReplicatedLog.NOBODY || wanted == Seat.node(follower.getId()))
                .filter(follower ->
                        follower.getLastRpcResponseTime().elapsedTimeMs() < Settings.ELECTION_MAX.toMillis())
                .filter(follower -> Seat.among(replica.seating().current(), Seat.node(follower.getId())))
                .filter(follower -> named.isEmpty() || Seat.among(named, Seat.node(follower.getId())))
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .ifPresent(successor -> {
                    logger.info("Node {} passes the lead to node {}", node, successor.getId());
                    appenders.expectHandOverTo(successor);
                    begin(() -> replica.handOverTo(successor.getId()));
                });
    }

    /** Ratis first catches the newcomer up, and then commits under both sets of five. A silent member leaves first. */
    private void moveOneSeat(Replica replica, List<Seat> named) {
        var seats = new ArrayList<>(replica.seating().current());
        var joining =
                named.stream().filter(seat -> !Seat.among(seats, seat.node())).findFirst();
        var leaving = replica.rpc().appenders().followers().stream()
                .filter(follower -> !Seat.among(named, Seat.node(follower.getId())))
                .min(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .map(follower -> Seat.node(follower.getId()));
        if (joining.isEmpty() || leaving.isEmpty() || !seats.removeIf(seat -> seat.node() == leaving.get())) {
            return;
        }
        seats.add(joining.get());
        logger.info(
                "Moving a seat in the log from node {} to node {}",
                leaving.get(),
                joining.get().node());
        begin(() -> replica.reseat(seats));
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
