package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a failed leader sooner than Ratis, which looks at the clock only once in each of its time-outs. A follower
 * whose {@link FailureDetector} suspects the leader bids for the lead, and stands at once when it has a majority behind it. If that
 * election fails, Ratis's timers take over. Owned by the loop.
 */
final class Succession {
    /** All members are called this often, which also lets an election find its connections made. */
    private static final Duration ROUND = Duration.ofSeconds(1);

    private final Context context;
    private final Gate gate;
    private final MemberLinks peers;
    private final FailureDetector detector;
    private final Stopwatch sinceFit = new Stopwatch();
    private final Stopwatch sinceRound = new Stopwatch();

    /** The members that have yet to answer a bid, and get no second one meanwhile. */
    private final Set<Seat> asked = new HashSet<>();

    private @Nullable Bidding bidding;

    /** The backers are those whose latest answer was yes. A slow one's counts with the later answers of the rest. */
    private record Bidding(Place last, Set<Seat> backers) {}

    Succession(Context context, Gate gate, MemberLinks peers) {
        this.context = context;
        this.detector = context.detector();
        this.gate = gate;
        this.peers = peers;
    }

    void tick(Replica replica, long diskLagNanos) {
        long now = System.nanoTime();
        detector.onTick(now);
        if (replica.info().isLeader()) {
            detector.onLeading(now);
        } else if (diskLagNanos >= FailureDetector.HELD_UP_NANOS) {
            detector.onSignOfLife(now);
        }
        if (sinceFit.passed(Settings.ELECTION_MIN)) {
            sinceFit.reset();
            peers.fitTimersTo(others(replica));
        }
        if (sinceRound.passed(ROUND)) {
            sinceRound.reset();
            others(replica).forEach(peers::callTheRoll);
        }
        long term = replica.info().getCurrentTerm();
        int leader = replica.leader();
        if (detector.isQuiet(now)) {
            Seat.find(others(replica), leader).ifPresent(seat -> lookFor(peers.link(seat), term));
        }
        if (detector.shouldBid(now) && gate.counts() && replica.info().isFollower()) {
            // Ratis lets a member stand out of turn only if it holds an entry of the current term.
            replica.lastIfOpen().filter(last -> last.term() == term).ifPresent(last -> bid(replica, leader, last));
        } else {
            bidding = null;
        }
    }

    /** A process that ends closes its connections, and its machine then refuses new ones. */
    private void lookFor(Link leader, long term) {
        if (!leader.isDialled()) {
            var _ = leader.call(new Message.Ping()).thenRun(() -> {
                if (leader.isRefused()) {
                    detector.onGone(term, System.nanoTime());
                }
            });
        }
    }

    private void bid(Replica replica, int leader, Place last) {
        var bid = bidding != null && bidding.last.equals(last) ? bidding : new Bidding(last, new HashSet<>());
        bidding = bid;
        int needed = Seating.majorityOf(replica.seating().current()) - 1;
        for (var seat : others(replica)) {
            if (seat.node() != leader && asked.add(seat)) {
                var _ = peers.link(seat).call(new Message.Bid(last)).thenAccept(answer -> {
                    asked.remove(seat);
                    if (!answer.equals(new Message.Answer(true))) {
                        bid.backers.remove(seat);
                    } else if (bid.backers.add(seat) && bid.backers.size() == needed && bid.equals(bidding)) {
                        bidding = null;
                        stand(replica, last);
                    }
                });
            }
        }
    }

    private void stand(Replica replica, Place last) {
        try {
            if (replica.rpc().inbox().stand(last)) {
                context.logger()
                        .info(
                                "Node {} stands for the lead, because the leader of term {} has failed",
                                context.node(),
                                last.term());
            }
        } catch (IOException e) {
            context.logger().debug("This member cannot stand", e);
        }
    }

    private List<Seat> others(Replica replica) {
        var seats = replica.seating().current();
        return Seat.among(seats, context.node())
                ? seats.stream().filter(seat -> seat.node() != context.node()).toList()
                : List.of();
    }
}
