package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.ratis.server.leader.FollowerInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.cluster.log.ReplicatedLog;

/** What a leader does besides sending entries: it gives way, and moves seats. Owned by the loop. */
final class LeaderDuties {
    /** After an election, and between changes. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    private final int node;
    private final Logger logger;
    private final Proposals proposals;
    private final Stopwatch sinceElection = new Stopwatch();
    private final Stopwatch sinceChange = new Stopwatch();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private int lastInvited = ReplicatedLog.NOBODY;
    private @Nullable Passing passing;

    /** The seats that the placement names, as of an entry of a term. */
    record Named(long term, List<Seat> seats, Sites sites) {}

    /** The successor has been told to stand against the leader of a term. */
    private record Passing(long term, Stopwatch since, CompletableFuture<Message> answer) {
        boolean isOver(Replica replica) {
            return replica.info().getCurrentTerm() != term
                    || since.passed(Duration.ofMillis(replica.longestSilenceMillis()))
                    || (answer.isDone() && !answer.join().equals(new Message.Answer(true)));
        }
    }

    LeaderDuties(int node, Logger logger, Proposals proposals) {
        this.logger = logger;
        this.node = node;
        this.proposals = proposals;
    }

    void tick(Replica replica, Named named) {
        if (passing != null && passing.isOver(replica)) {
            passing = null;
            proposals.setPaused(false);
        }
        if (!replica.info().isLeader() || passing != null) {
            sinceElection.reset();
        } else if (sinceChange.passed(SETTLE)
                && (sinceElection.passed(SETTLE) || dropsTheSixth(replica, named))
                && named.term >= replica.info().getCurrentTerm()
                // A leader that is not named may first have to seat its successor.
                && (Seat.among(named.seats, node) || !handOver(replica, named.seats, ReplicatedLog.NOBODY))) {
            try {
                move(replica, named);
            } catch (IOException e) {
                logger.info("The change was refused: {}", e.toString());
            }
        }
    }

    /** A newcomer may copy the log for minutes. It gives way to a member that must leave, and to one that is named in its stead. */
    private void move(Replica replica, Named named) throws IOException {
        if (!change.isDone()) {
            if (hasSeatsToSpare(replica, named) || !Seat.among(named.seats, lastInvited)) {
                replica.callOffNewcomer();
            }
            return;
        }
        var seats = nextSeats(replica, named);
        if (seats.isPresent()) {
            reseat(replica, seats.get());
        }
    }

    private static boolean hasSeatsToSpare(Replica replica, Named named) {
        return replica.seating().current().size() > Math.max(named.seats.size(), ClusterConfig.FEWEST_SEATS);
    }

    /** That cannot wait for a new leader to settle. If a site is lost, every commit needs all members that are left until then. */
    private boolean dropsTheSixth(Replica replica, Named named) {
        var seats = replica.seating().current();
        return replica.info().isLeaderReady()
                && seats.size() == ClusterConfig.MOST_SEATS
                && named.seats.size() < seats.size()
                && Seat.among(named.seats, node);
    }

    /**
     * Does nothing unless this member leads. If nobody is named, the follower with the longest log is the successor. Returns
     * whether there is one. One that is far behind is none, since no entry is taken while the successor is awaited.
     *
     * <p>Ratis's own way is refused while a seat moves, which can take minutes. To Raft this is an election like any other.
     */
    boolean handOver(Replica replica, List<Seat> named, int wanted) {
        if (passing != null || !replica.info().isLeader()) {
            return passing != null;
        }
        var heir = replica.rpc().appenders().all().stream()
                .filter(stream -> wanted == ReplicatedLog.NOBODY || wanted == stream.node())
                .filter(stream ->
                        stream.getFollower().getLastRpcResponseTime().elapsedTimeMs() < replica.longestSilenceMillis())
                .filter(Appender::keepsUp)
                .filter(stream -> Seat.among(replica.seating().current(), stream.node()))
                .filter(stream -> named.isEmpty() || Seat.among(named, stream.node()))
                .max(Comparator.comparingLong(stream -> stream.getFollower().getMatchIndex()));
        heir.ifPresent(successor -> replica.lastIfOpen().ifPresent(last -> {
            logger.info("Node {} passes the lead to node {}", node, successor.node());
            proposals.setPaused(true);
            passing = new Passing(last.term(), new Stopwatch(), successor.invite(last));
        }));
        return heir.isPresent();
    }

    /**
     * One step toward the named seats: a member leaves, joins, or takes another's place. Leaving copies nothing, so it comes first.
     * Newcomers take turns, so that one which is down holds up no other.
     */
    private Optional<List<Seat>> nextSeats(Replica replica, Named named) {
        var seats = new ArrayList<>(replica.seating().current());
        var present = nodes(seats);
        var wanted = nodes(named.seats);
        if (hasSeatsToSpare(replica, named)) {
            return firstToLeave(replica, from -> present.contains(from) && !wanted.contains(from))
                    .map(from -> without(seats, from));
        }
        var joining = named.seats.stream()
                .filter(seat -> !present.contains(seat.node()))
                .min(Comparator.comparing((Seat seat) -> seat.node() <= lastInvited)
                        .thenComparingInt(Seat::node));
        if (joining.isEmpty()) {
            return Optional.empty();
        }
        lastInvited = joining.get().node();
        seats.add(joining.get());
        if (present.size() < wanted.size() && named.sites.allowsJoin(present, wanted, lastInvited)) {
            return Optional.of(seats);
        }
        return firstToLeave(
                        replica,
                        from -> present.contains(from)
                                && !wanted.contains(from)
                                && named.sites.allowsStep(present, wanted, from, lastInvited))
                .map(from -> without(seats, from));
    }

    /** A silent member leaves first. The leader never does, since the guard looks for entries only on those that have a seat. */
    private static Optional<Integer> firstToLeave(Replica replica, IntPredicate mayLeave) {
        return replica.rpc().appenders().followers().stream()
                .filter(follower -> mayLeave.test(Seat.node(follower.getId())))
                .min(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .map(follower -> Seat.node(follower.getId()));
    }

    private static List<Seat> without(List<Seat> seats, int leaving) {
        return seats.stream().filter(seat -> seat.node() != leaving).toList();
    }

    private static List<Integer> nodes(List<Seat> seats) {
        return seats.stream().map(Seat::node).toList();
    }

    /** Ratis first catches a newcomer up, and then commits under both sets of seats. */
    private void reseat(Replica replica, List<Seat> seats) throws IOException {
        logger.info(
                "Changing the log's seats from {} to {}",
                nodes(replica.seating().current()),
                nodes(seats));
        sinceChange.reset();
        change = replica.reseat(seats).thenAccept(reply -> {
            if (!reply.isSuccess()) {
                logger.info("The change failed: {}", String.valueOf(reply.getException()));
            }
        });
    }
}
