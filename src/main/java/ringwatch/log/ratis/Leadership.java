package ringwatch.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;

/** What a leader does besides sending entries: it gives way, and moves seats. Owned by the loop. */
final class Leadership {
    /** A tick on which the leader's disk holds up commits adds this much, and any other takes one away. */
    private static final int SLOW_TICK = 3;

    private static final int TOO_SLOW = 25 * SLOW_TICK;

    /** Lets a new leader's node catch up and name the right seats, and keeps the lead from going round in circles. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    private final int node;
    private final Logger logger;
    private final Stopwatch sinceChange = new Stopwatch();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private long onThreeOthers = RaftLog.INVALID_LOG_INDEX;
    private int slowness;

    Leadership(int node, Logger logger) {
        this.logger = logger;
        this.node = node;
    }

    void tick(Replica replica, List<Seat> named, boolean askedToHandOver) {
        if (!replica.info().isLeader()) {
            sinceChange.reset();
            onThreeOthers = RaftLog.INVALID_LOG_INDEX;
            slowness = 0;
            return;
        }
        var followers = replica.rpc().appenders().followers();
        watchDisk(replica);
        if (askedToHandOver) {
            handOver(replica, followers, named, "it was asked to");
        } else if (sinceChange.passed(SETTLE) && change.isDone()) {
            if (slowness == TOO_SLOW) {
                handOver(replica, followers, named, "its disk is slow");
            } else if (!named.isEmpty() && !Seat.among(named, node)) {
                handOver(replica, followers, named, "its seat is to move");
            } else if (!named.isEmpty()) {
                moveOneSeat(replica, named);
            }
        }
    }

    /** Every commit includes the leader's disk. It is judged against the others, since all may be slow together. */
    private void watchDisk(Replica replica) {
        boolean late = replica.log().getFlushIndex() < onThreeOthers;
        slowness = Math.clamp(slowness + (late ? SLOW_TICK : -1L), 0, TOO_SLOW);
        onThreeOthers = replica.rpc().appenders().followers().stream()
                .map(FollowerInfo::getMatchIndex)
                .sorted(Comparator.reverseOrder())
                .skip(2)
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    private void handOver(Replica replica, List<FollowerInfo> followers, List<Seat> named, String why) {
        followers.stream()
                .filter(follower ->
                        follower.getLastRpcResponseTime().elapsedTimeMs() < Settings.ELECTION_MAX.toMillis())
                .filter(follower -> Seat.among(replica.seating().current(), Seat.node(follower.getId())))
                .filter(follower -> named.isEmpty() || Seat.among(named, Seat.node(follower.getId())))
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .ifPresent(successor -> {
                    logger.info("Node {} passes the lead to node {}, because {}", node, successor.getId(), why);
                    replica.rpc().appenders().expectHandOverTo(successor);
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
