package ringwatch.announce;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.cluster.Intermission;
import ringwatch.cluster.Presence;
import ringwatch.config.ClusterConfig;
import ringwatch.ledger.Ledger;
import ringwatch.log.ReplicatedLog;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/**
 * Passes the lead on without a timeout. A new term times out every undecided transfer, so the leader first calls an
 * intermission, and lets the verdicts in for what is under way. Owned by the front loop.
 */
public final class HandOver {
    private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);

    /** Batches that left before the word reached their senders arrive within this time. */
    private static final long STRAGGLERS_NANOS = Nanos.millis(10);

    /** By then all that was under way has timed out anyway. */
    private static final long DRAIN_NANOS = Nanos.millis(150);

    private static final long REST_NANOS = Nanos.seconds(5);

    /** A hand-over is felt by the banks, and a short stall of the writer is not. */
    private static final long STUCK_WRITER_NANOS = Nanos.seconds(5);

    /** A leader whose backlog is full reads no more of the log, and so announces nothing. It waits only this long. */
    private static final long BACKED_UP_NANOS = Nanos.millis(500);

    private enum Step {
        NONE,
        DRAINING,
        PASSING
    }

    private final Loop loop;
    private final int self;
    private final ReplicatedLog log;
    private final Sequencer sequencer;
    private final Presence presence;
    private final Intermission intermission;
    private final BooleanSupplier isBackedUp;
    private final Ledger ledger;
    private Step step = Step.NONE;
    private boolean stopping;
    private long beganNanos;

    public HandOver(
            Loop loop,
            int self,
            ReplicatedLog log,
            Ledger ledger,
            Sequencer sequencer,
            Presence presence,
            Intermission intermission,
            BooleanSupplier isBackedUp) {
        this.isBackedUp = isBackedUp;
        this.intermission = intermission;
        this.loop = loop;
        this.self = self;
        this.log = log;
        this.ledger = ledger;
        this.sequencer = sequencer;
        this.presence = presence;
        this.beganNanos = loop.nowNanos() - REST_NANOS;
    }

    /** From now on this node passes on the lead whenever it has it. */
    public void onStopping() {
        stopping = true;
        tick();
    }

    /** Whether this node has a lead that it could pass on. When all stop at once, there is nobody to take it. */
    public boolean isOwed() {
        return sequencer.leads() && hasSuccessors(presence::isUp);
    }

    /** Whether the lead is being passed on, or will be at the next tick. */
    public boolean isUnderWay() {
        return step != Step.NONE || isWanted(loop.nowNanos());
    }

    public void tick() {
        long now = loop.nowNanos();
        if (step == Step.NONE && isWanted(now)) {
            LOG.info(
                    "Giving up the lead, since this node{}",
                    stopping ? " is stopping" : isLeaving() ? " is leaving" : "'s writer is stuck");
            beganNanos = now;
            intermission.call(log.state().term());
            moveTo(Step.DRAINING);
        } else if (step != Step.NONE && (!sequencer.leads() || now - beganNanos > Intermission.LONGEST_NANOS)) {
            moveTo(Step.NONE);
        }
        onApplied();
    }

    public void onApplied() {
        if (step == Step.DRAINING && isDrained(loop.nowNanos() - beganNanos)) {
            moveTo(Step.PASSING);
            log.handOver();
        }
    }

    private boolean isDrained(long waitedNanos) {
        return waitedNanos > DRAIN_NANOS || (waitedNanos >= STRAGGLERS_NANOS && sequencer.isDrained());
    }

    private boolean isWanted(long now) {
        if (stopping) {
            return isOwed();
        } else if (isLeaving()) {
            return now - beganNanos > REST_NANOS && isOwed();
        }
        long allowedLagNanos = isBackedUp.getAsBoolean() ? BACKED_UP_NANOS : STUCK_WRITER_NANOS;
        return presence.lastStatus(self).orElseThrow().writerLagNanos() > allowedLagNanos
                && now - beganNanos > REST_NANOS
                && sequencer.leads()
                && hasSuccessors(presence::isPrompt);
    }

    private boolean isLeaving() {
        return ledger.placement().retired().contains(self);
    }

    /** Enough to make a majority without this node. */
    private boolean hasSuccessors(IntPredicate isFit) {
        return presence.statuses()
                        .filter(status -> status.id() != self && status.seated() && isFit.test(status.id()))
                        .count()
                > ClusterConfig.LOG_SEATS / 2;
    }

    private void moveTo(Step next) {
        step = next;
        sequencer.refuseBatches(next == Step.PASSING);
    }
}
