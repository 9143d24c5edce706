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

    /** Rates are measured over this long. */
    private static final long SPAN_NANOS = Nanos.millis(500);

    /** The budget: so many timeouts as there are transfers in this time. */
    private static final long BUDGET_NANOS = Nanos.millis(175);

    /** The budget comes back at this share of the clock's speed, so a smaller share of timeouts never uses it up. */
    private static final double REFILL = 0.02;

    /** A cluster is at work if it checks this share of its earlier rate, and stalled below that share. */
    private static final double WORKING_SPEED = 0.75;

    private static final double STALLED_SPEED = 0.25;

    /** A backlog drains if it falls by this share of what comes in. */
    private static final double LEAST_DRAIN = 0.1;

    private static final int LEAST_BACKLOG = 200;
    private static final double LEAST_PER_NANO = 100.0 / Nanos.seconds(1);

    /** A surge exceeds the earlier rate by this share, and by so many standard deviations of random arrivals. */
    private static final double SURGE_SHARE = 0.1;

    private static final double SURGE_DEVIATIONS = 4;

    // In the whole cluster.
    private final RecentPast pastOffered = new RecentPast();
    private final RecentPast pastSquares = new RecentPast();
    private final RecentPast pastGiven = new RecentPast();
    private final RecentPast pastChecked = new RecentPast();
    private long offered;
    private long given;
    private long squares;

    private boolean isCongested;
    private long sinceNanos;
    private long signNanos;
    private long offeredBefore;
    private long squaresBefore;
    private double earlierPerNano = LEAST_PER_NANO;
    private boolean isBackedUp;

    private double spentNanos;

    /** The most that would be left by now of any earlier backlog, had it drained. */
    private double drainingBacklog;

    void hear(Load load) {
        offered += load.offered();
        given += load.given();
        squares += load.squares();
    }

    /** A queue is long, or this node is full. */
    void onSign(long nowNanos) {
        signNanos = nowNanos;
        if (!isCongested) {
            isCongested = true;
            sinceNanos = nowNanos;
            // Senders may have stalled too. So the count starts a stall earlier, and their silence offsets the burst
            // after it.
            offeredBefore = pastOffered.at(nowNanos - STALL_NANOS);
            squaresBefore = pastSquares.at(nowNanos - STALL_NANOS);
        }
    }

    /** The backlog is all that is saved and not yet checked, but for hard searches. */
    void endPeriod(long nowNanos, long elapsedNanos, QueueDelay delay, boolean isFull, int backlog) {
        pastOffered.note(nowNanos, offered);
        pastSquares.note(nowNanos, squares);
        pastGiven.note(nowNanos, given);
        pastChecked.note(nowNanos, given - backlog);
        if (delay.isLong()) {
            onSign(nowNanos);
        }
        earlierPerNano = highestLastingRate(nowNanos);
        double expected = earlierPerNano * (double) elapsedNanos;
        drainingBacklog = isCongested ? Math.max(backlog, drainingBacklog - LEAST_DRAIN * expected) : 0;
        boolean isDraining = backlog < drainingBacklog - earlierPerNano * Window.TARGET_NANOS;
        double checkedPerNano = perNano(pastChecked, nowNanos, SPAN_NANOS / 2);
        isBackedUp = backlog > Math.max(checkedPerNano, earlierPerNano) * SPAN_NANOS / 2 + LEAST_BACKLOG;
        double speed = checkedPerNano / earlierPerNano;
        double cost = -REFILL;
        boolean isStalled = speed < STALLED_SPEED || elapsedNanos > 3 * Admission.PERIOD_NANOS;
        if (isStalled) {
            cost = -1; // No refusal would spare the timeouts of a stall, and as many again may follow it.
        } else if (delay.isLong() && !isDraining) {
            cost += delay.harm() * Math.pow(Math.min(1, speed / WORKING_SPEED), 2);
        }
        double least = isStalled ? -STALL_NANOS : Math.min(0, spentNanos);
        spentNanos = Math.clamp(spentNanos + cost * (double) elapsedNanos, least, (double) BUDGET_NANOS);
        signNanos = delay.isLong() || isFull ? nowNanos : signNanos;
        isCongested &= nowNanos - signNanos < SPAN_NANOS;
        spentNanos = isCongested ? spentNanos : 0;
    }

    long lastedNanos(long nowNanos) {
        return isCongested ? nowNanos - sinceNanos : 0;
    }

    /** Whether the backlog is worth some deadlines. */
    boolean isBackedUp() {
        return isBackedUp;
    }

    boolean stands() {
        return spentNanos >= BUDGET_NANOS;
    }

    /** Whether clearly more is offered than was let in before. No report has told yet of so many offers to this node. */
    boolean isSurge(long nowNanos, int unreported) {
        double expected = earlierPerNano * (double) (STALL_NANOS + lastedNanos(nowNanos));
        double margin = SURGE_SHARE * expected + SURGE_DEVIATIONS * Math.sqrt((double) (squares - squaresBefore));
        return isCongested && (double) (offered + unreported - offeredBefore) > expected + margin;
    }

    /** A rate counts once it has lasted for two spans, so that a wave does not pass for the usual rate. */
    private double highestLastingRate(long nowNanos) {
        double highest = LEAST_PER_NANO;
        for (long ago = SPAN_NANOS / 2; ago + 2 * SPAN_NANOS < RecentPast.MEMORY_NANOS; ago += SPAN_NANOS) {
            double later = perNano(pastGiven, nowNanos - ago, SPAN_NANOS);
            highest = Math.max(highest, Math.min(later, perNano(pastGiven, nowNanos - ago - SPAN_NANOS, SPAN_NANOS)));
        }
        return highest;
    }

    private static double perNano(RecentPast counts, long endNanos, long spanNanos) {
        return (double) (counts.at(endNanos) - counts.at(endNanos - spanNanos)) / (double) spanNanos;
    }
}
