package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.RecentPast;

/**
 * Tells an overload from a stall, whose backlog drains by itself. Congestion is an overload if it comes with a <i>surge</i> of
 * transfers, or if it <i>stands</i>: the cluster is at work, its backlog does not shrink, and that has cost more timeouts than a
 * budget allows. Owned by the front loop.
 */
final class Congestion {
    /** The longest stall that is sat out. */
    static final long STALL_NANOS = Nanos.millis(1250);

    /** Congestion is over once there has been no sign of it for this long. */
    private static final long QUIET_NANOS = Nanos.millis(500);

    /** The budget: as many timeouts as there are transfers in this time. */
    private static final double BUDGET_NANOS = 175e6;

    /** The budget comes back at this share of the clock's speed, so a smaller share of timeouts never uses it up. */
    private static final double REFILL = 0.02;

    /** The cluster's speed is what it has checked in this time, as a share of its usual rate. */
    private static final long SPEED_NANOS = Nanos.millis(250);

    private static final double WORKING_SPEED = 0.75;
    private static final double STALLED_SPEED = 0.25;

    /** A backlog drains if it falls by this share of the usual rate. */
    private static final double LEAST_DRAIN = 0.1;

    /** A backlog of over a deadline's work, and a large request or two, is more than a flowing cluster has. */
    private static final long BACKED_UP_NANOS = Nanos.millis(150);

    private static final int LEAST_BACKLOG = 2 * Intake.MAX_UNPACED;

    private final Offers offers = new Offers();
    private final RecentPast checked = new RecentPast();
    private final RecentPast backlogs = new RecentPast();
    private boolean isCongested;
    private boolean isBackedUp;
    private boolean isClearing;
    private long signNanos;
    private double spentNanos;

    /** The most that would be left by now of any earlier backlog, had it drained. */
    private double drainingBacklog;

    void hear(Load load) {
        offers.hear(load);
    }

    /** A queue is long, or this node is full. */
    void onSign(long nowNanos) {
        if (!isCongested) {
            // Senders may have stalled too. Their silence then offsets the burst after it.
            offers.countFrom(nowNanos - STALL_NANOS);
        }
        isCongested = true;
        signNanos = nowNanos;
    }

    /** The backlog is all that is saved and not yet checked, but for hard searches. */
    void endPeriod(long nowNanos, long elapsedNanos, QueueDelay delay, int backlog) {
        offers.endPeriod(nowNanos);
        checked.note(nowNanos, offers.given() - backlog);
        backlogs.note(nowNanos, backlog);
        double usual = offers.usualPerNano();
        double speed = (double) (checked.at(nowNanos) - checked.at(nowNanos - SPEED_NANOS)) / SPEED_NANOS / usual;
        isBackedUp = backlog > Math.max(speed, 1) * usual * BACKED_UP_NANOS + LEAST_BACKLOG;
        isClearing = isBackedUp && (delay.isLong() || backlog < backlogs.at(nowNanos - SPEED_NANOS));
        isCongested &= nowNanos - signNanos < QUIET_NANOS;
        if (!isCongested) {
            drainingBacklog = 0;
            spentNanos = 0;
            return;
        }
        double elapsed = (double) elapsedNanos;
        drainingBacklog = Math.max(backlog, drainingBacklog - LEAST_DRAIN * usual * elapsed);
        boolean isDraining = backlog < drainingBacklog - usual * Window.TARGET_NANOS;
        if (speed < STALLED_SPEED || elapsedNanos > 3 * Admission.PERIOD_NANOS) {
            // No refusal would spare the timeouts of a stall, and as many again may follow it.
            spentNanos = Math.max(spentNanos - elapsed, (double) -STALL_NANOS);
        } else {
            double harm = delay.isLong() && !isDraining ? delay.harm() : 0;
            double cost = harm * Math.pow(Math.min(1, speed / WORKING_SPEED), 2) - REFILL;
            spentNanos = Math.clamp(spentNanos + cost * elapsed, Math.min(0, spentNanos), BUDGET_NANOS);
        }
    }

    boolean isBackedUp() {
        return isBackedUp;
    }

    /** Whether the cluster is backed up, and is working that off. Holding back new transfers cannot help a backlog that is stuck. */
    boolean isClearing() {
        return isClearing;
    }

    boolean stands() {
        return spentNanos >= BUDGET_NANOS;
    }

    /** No report has told yet of so many offers to this node. */
    boolean isSurge(long nowNanos, int unreported) {
        return isCongested && offers.isSurge(nowNanos, unreported);
    }
}
