package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces a failed leader sooner than Ratis, which looks at the clock only once in each of its time-outs. A follower
 * whose {@link FailureDetector} suspects the leader bids for the lead, and stands at once when it has a majority behind it. If that
 * election fails, Ratis's timers take over. Owned by the loop.
 */
final class Succession {
    /** A member whose own loop or disk has stood still this long cannot blame the leader. All may have stalled together. */
    private static final Duration HELD_UP = Duration.ofMillis(40);

    /** All members are called this often, which also lets an election find its connections made. */
    private static final Duration ROUND = Duration.ofSeconds(1);

    private final Context context;
    private final Gate gate;
    private final MemberLinks peers;
    private final FailureDetector detector;
    private final Stopwatch sinceTick = new Stopwatch();
    private final Stopwatch sinceFit = new Stopwatch();
    private final Stopwatch sinceRound = new Stopwatch();

    /** The members that have yet to answer a bid, and get no second one meanwhile. */
    private final Set<Seat> asked = new HashSet<>();

    Succession(Context context, Gate gate, MemberLinks peers) {
        this.context = context;
        this.detector = context.detector();
        this.gate = gate;
        this.peers = peers;
    }

    void tick(Replica replica, long diskLagNanos) {
        long now = System.nanoTime();
        if (sinceTick.passed(HELD_UP)
                || diskLagNanos >= HELD_UP.toNanos()
                || replica.info().isLeader()) {
            detector.onSignOfLife(now);
        }
        sinceTick.reset();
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
        }
    }

    /** A process that ends closes its connections, and its machine then refuses new ones. */
    private void lookFor(Link leader, long term) {
        if (!leader.isDialled()) {
            var _ = leader.call(new Message.Ping()).thenRun(() -> {
                if (leader.isRefused()) {
                    detector.onGone(term);
                }
            });
        }
    }

    private void bid(Replica replica, int leader, Place last) {
        var backers = new HashSet<Seat>();
        int needed = Seating.majorityOf(replica.seating().current()) - 1;
        for (var seat : others(replica)) {
            if (seat.node() != leader && asked.add(seat)) {
                var _ = peers.link(seat).call(new Message.Bid(last)).thenAccept(answer -> {
                    asked.remove(seat);
                    if (answer instanceof Message.Answer(boolean yes)
                            && yes
                            && backers.add(seat)
                            && backers.size() == needed) {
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
