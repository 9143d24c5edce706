package ringwatch.cluster.leader;

import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Transport;

/**
 * Moves the lead to where it serves best. A member takes it when its {@link Candidacy} says so, and passes it on when it
 * is not fit to lead. Nothing has to drain first, since the nodes send again whatever the log has not shown them. Owned by
 * the front loop.
 */
public final class HandOver {
    private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);

    /** The log gives an attempt 300 ms. */
    private static final long RETRY_NANOS = Nanos.millis(400);

    /** Such a writer will soon fill the backlog, and a leader whose backlog is full announces nothing. */
    private static final long STUCK_WRITER_NANOS = Nanos.seconds(5);

    private static final long BACKED_UP_NANOS = Nanos.millis(500);

    /** A node that has been silent for this many gaps between pings no longer counts. */
    private static final int SILENT_GAPS = 4;

    /** Transfers are late while one in so many has timed out over the next span. */
    private static final int LATE_ONE_IN = 100;

    private static final long LATE_SPAN_NANOS = Nanos.millis(500);

    /** The load is judged over this span. */
    private static final long RATE_SPAN_NANOS = Nanos.seconds(2);

    /** A graph node that the nodes chose over all log-only members leads for so long, times its caution. */
    private static final long BORROWED_LEAD_NANOS = Nanos.seconds(20);

    private final Loop loop;
    private final int self;
    private final ReplicatedLog log;
    private final Ledger ledger;
    private final Presence presence;
    private final LeaderPoll poll;
    private final BooleanSupplier isBackedUp;
    private final BooleanSupplier isCatchingUp;
    private final Candidacy candidacy;
    private final RecentPast transfers = new RecentPast();
    private final RecentPast timeouts = new RecentPast();
    private boolean caughtUp;
    private boolean stopping;
    private boolean standsStill;
    private long triedNanos;

    /** For the term that this member has asked for or taken. */
    private int caution = 1;

    public HandOver(
            Loop loop,
            Mesh mesh,
            ReplicatedLog log,
            Ledger ledger,
            Presence presence,
            LeaderPoll poll,
            BooleanSupplier isBackedUp,
            BooleanSupplier isCatchingUp) {
        this.loop = loop;
        this.self = mesh.self();
        this.log = log;
        this.ledger = ledger;
        this.presence = presence;
        this.poll = poll;
        candidacy = new Candidacy(log.sharesScarceCores());
        this.isBackedUp = isBackedUp;
        this.isCatchingUp = isCatchingUp;
        triedNanos = loop.nowNanos() - RETRY_NANOS;
        mesh.listen(LeaderPoll.Ping.class, loop, (from, ping) -> {
            candidacy.hear(from, ping.opinion(), loop.nowNanos());
            var pong = new LeaderPoll.Pong(
                    ping.sentNanos(),
                    log.diskLagNanos(),
                    couldLead() ? candidacy.reach() : 0,
                    caution,
                    poll.wallMicros());
            mesh.send(from, pong, Transport.Way.AT_ONCE);
        });
    }

    /** This node's ledger has all that was committed before it started. */
    public void onCaughtUp() {
        caughtUp = true;
    }

    /** From now on this node passes on the lead whenever it has it. */
    public void onStopping() {
        stopping = true;
        tick();
    }

    /** A node that has stopped taking checkpoints may lose its seat, so it should not lead. */
    public void setStandsStill(boolean standsStill) {
        this.standsStill = standsStill;
    }

    /** Whether this node has a lead that it should pass on, and could. When all stop at once, there is nobody to take it. */
    public boolean isOwed() {
        return log.state().leader() == self && (isFit() ? mustGiveBack() : successor() != ReplicatedLog.NOBODY);
    }

    public void tick() {
        long now = loop.nowNanos();
        var state = log.state();
        poll.tick(isCurrent() && !isBackedUp.getAsBoolean());
        int nodes = ledger.placement().members().size();
        var leader = judge(state, now);
        boolean isWanted = candidacy.tick(leader, nodes, SILENT_GAPS * LeaderPoll.gapNanos(ledger), now);
        if (now - triedNanos < RETRY_NANOS) {
            return;
        }
        if (state.leader() != self) {
            caution = 1;
        }
        if (isOwed()) {
            LOG.info("Passing the lead on, since this node {}", whyItPasses());
            triedNanos = now;
            log.handOver(successor());
        } else if (isWanted && state.leader() != self && couldLead()) {
            LOG.warn(
                    "Taking the lead from node {}, since the nodes' batches come back slowly or not at all",
                    state.leader());
            triedNanos = now;
            caution = candidacy.cautionAfter(poll.leadersCaution());
            log.handOver(self);
        }
    }

    private String whyItPasses() {
        if (stopping) {
            return "is stopping";
        } else if (isLeaving()) {
            return "gives up its seat";
        }
        return isFit() ? "also runs checks" : "has a stuck writer or disk";
    }

    /** A graph node's checks slow the log, so it leaves the lead to any member that only keeps the log. */
    private boolean givesWay() {
        return !ledger.placement().isLogOnly(self)
                && poll.logOnlyRivals(candidacy.reach(), loop.nowNanos()).anyMatch(presence::isUp);
    }

    private boolean mustGiveBack() {
        return givesWay() && (caution == 1 || loop.nowNanos() - triedNanos > caution * BORROWED_LEAD_NANOS);
    }

    private Candidacy.Leader judge(ReplicatedLog.State state, long now) {
        timeouts.note(now, ledger.owed().timeoutsSeen());
        transfers.note(now, ledger.owed().liveTransfers());
        return new Candidacy.Leader(
                state.term(),
                poll.leadersCaution(),
                LATE_ONE_IN * rise(timeouts, LATE_SPAN_NANOS, now) > rise(transfers, LATE_SPAN_NANOS, now),
                rise(transfers, RATE_SPAN_NANOS, now) * Nanos.seconds(1) / RATE_SPAN_NANOS);
    }

    private static long rise(RecentPast count, long spanNanos, long now) {
        return count.at(now) - count.at(now - spanNanos);
    }

    private int successor() {
        long now = loop.nowNanos();
        return Stream.concat(poll.logOnlyRivals(0, now), poll.rivals(now).stream())
                .filter(presence::isUp)
                .findFirst()
                .orElse(ReplicatedLog.NOBODY);
    }

    /** Only a member that the leader reaches on the log's port has a log that is long enough. */
    private boolean couldLead() {
        var state = log.state();
        return isCurrent() && state.counts() && state.leader() != ReplicatedLog.NOBODY && isFit() && !givesWay();
    }

    private boolean isCurrent() {
        return caughtUp && !isCatchingUp.getAsBoolean();
    }

    private boolean isFit() {
        long writerLagNanos = presence.lastStatus(self).orElseThrow().writerLagNanos();
        return !stopping
                && !standsStill
                && !isLeaving()
                && writerLagNanos <= (isBackedUp.getAsBoolean() ? BACKED_UP_NANOS : STUCK_WRITER_NANOS);
    }

    /** Whether its seat is about to go to another node. */
    private boolean isLeaving() {
        var placement = ledger.placement();
        return placement.retired().contains(self)
                || (placement
                                .unseated()
                                .filter(presence::isUp)
                                .anyMatch(node -> placement.sites().allowsReturn(placement.seats(), self, node))
                        && placement.checkers().contains(self));
    }
}
