package ringwatch.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import ringwatch.config.ClusterConfig;

/**
 * Replaces a failed leader sooner than Ratis, which looks at the clock only once in each of its time-outs. A follower
 * whose {@link Vigil} suspects the leader bids for the lead, and stands at once when two others back it. If that
 * election fails, Ratis's timers take over. One thread ticks, and each call has a thread of its own.
 */
final class Succession {
    static final Duration TICK = Duration.ofMillis(5);

    private static final Duration HELD_UP = Duration.ofMillis(40);

    /** All members are hailed this often, so that an election finds its connections made. */
    private static final Duration ROUND = Duration.ofSeconds(1);

    private final int node;
    private final Logger logger;
    private final Gate gate;
    private final Peers peers;
    private final Vigil vigil;
    private final Stopwatch sinceTick = new Stopwatch();
    private final Stopwatch sinceRound = new Stopwatch();

    /** The members that have yet to answer, and get no second call meanwhile. */
    private final Set<Seat> called = ConcurrentHashMap.newKeySet();

    private interface Call {
        void make() throws IOException;
    }

    Succession(Context context, Gate gate, Peers peers) {
        this.node = context.node();
        this.logger = context.logger();
        this.vigil = context.vigil();
        this.gate = gate;
        this.peers = peers;
    }

    void tick(Replica replica) {
        long now = System.nanoTime();
        if (sinceTick.passed(HELD_UP) || replica.info().isLeader()) {
            vigil.onSignOfLife(now);
        }
        sinceTick.reset();
        if (sinceRound.passed(ROUND)) {
            sinceRound.reset();
            others(replica).forEach(seat -> call(seat, () -> peers.hail(seat)));
        }
        long term = replica.info().getCurrentTerm();
        int leader = replica.leader();
        if (vigil.isQuiet(now)) {
            Seat.find(others(replica), leader).ifPresent(seat -> call(seat, () -> hail(seat, term)));
        }
        if (vigil.shouldBid(now) && gate.counts() && replica.info().isFollower()) {
            // Ratis lets a member stand out of turn only if it holds an entry of the current term.
            replica.lastIfOpen().filter(last -> last.term() == term).ifPresent(last -> bid(replica, leader, last));
        }
    }

    private void hail(Seat leader, long term) throws IOException {
        switch (peers.hail(leader)) {
            case LEADS_WELL -> vigil.onSignOfLife(System.nanoTime());
            case GONE -> vigil.onGone(term);
            case DOES_NOT -> {}
        }
    }

    private void bid(Replica replica, int leader, Place last) {
        var backers = new AtomicInteger();
        others(replica).stream()
                .filter(seat -> seat.node() != leader)
                .forEach(seat -> call(seat, () -> {
                    if (peers.bid(seat, last)
                            && backers.incrementAndGet() == ClusterConfig.LOG_SEATS / 2
                            && replica.rpc().inbox().stand(last)) {
                        logger.info(
                                "Node {} stands for the lead, because the leader of term {} has failed",
                                node,
                                last.term());
                    }
                }));
    }

    private List<Seat> others(Replica replica) {
        var seats = replica.seating().current();
        return Seat.among(seats, node)
                ? seats.stream().filter(seat -> seat.node() != node).toList()
                : List.of();
    }

    private void call(Seat seat, Call call) {
        if (called.add(seat)) {
            Thread.ofVirtual().start(() -> {
                try {
                    call.make();
                } catch (IOException | IllegalStateException e) {
                    logger.debug("No answer from node {}", seat.node(), e);
                } finally {
                    called.remove(seat);
                }
            });
        }
    }
}
