package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/** Says how much of a request may go in now, under the {@link ConcurrencyLimit}, and how long it may wait. Owned by the front loop. */
final class Limiter {
    /** What is decided in this time may be late and in flight beyond the limit. So a stall's checks keep out no new transfer. */
    private static final long LATE_BEYOND_NANOS = Nanos.millis(250);

    /** In an overload, senders within their share may pass the limit by what is decided in this time. Beside a flood it is twice that and a full request. */
    private static final long PASSING_NANOS = Nanos.millis(25);

    /** A new sender may be the head of a flood, so it passes only with this part of what it has lately been given. */
    private static final double PASSING_PART = 0.25;

    /** Overdue requests leave this part of the limit to those that are yet to come. */
    private static final double RESERVED = 0.2;

    /** A request waits for a part of the time that answers leave, within these bounds. In an overload all wait, so there it is less. */
    private static final double PATIENCE = 0.6;

    private static final double PATIENCE_IN_OVERLOAD = 0.4;
    private static final double PATIENCE_IN_FLOOD = 0.25;
    private static final long LEAST_PATIENCE_NANOS = Nanos.millis(22);
    private static final long MOST_PATIENCE_NANOS = Nanos.millis(60);

    /** While hardly anything is answered, what is decided in this time may be in flight too, so that a pause holds up only its own. */
    private static final long PAUSE_NANOS = Nanos.millis(100);

    private final ConcurrencyLimit limit;
    private final InFlight inFlight;
    private final ClusterLoad cluster;
    private final Overload overload;
    private final Deadline deadline;

    /** This node's part of the best rate, as of the last period. */
    private double rate;

    /** The cluster has hardly a queue, so one here is this node's bad luck. */
    private boolean hasSlack;

    Limiter(ConcurrencyLimit limit, InFlight inFlight, ClusterLoad cluster, Overload overload, Deadline deadline) {
        this.limit = limit;
        this.inFlight = inFlight;
        this.cluster = cluster;
        this.overload = overload;
        this.deadline = deadline;
    }

    void endPeriod(boolean isOnTarget) {
        hasSlack = isOnTarget && !overload.isTight() && cluster.queued().all() < cluster.bestIn(Admission.PERIOD_NANOS);
        rate = cluster.equalPart() * cluster.bestIn(1);
    }

    /** A sender of costly transfers may have no more work in flight than half the limit allows of the usual ones. */
    int roomOf(Sender sender) {
        return sender.weight < Sender.COSTLY
                ? Integer.MAX_VALUE
                : Math.max(0, (int) Math.ceil(limit.size() / sender.weight / 2) - sender.inFlight);
    }

    /** How many lines may go in now, of a request that can be in time. */
    int roomFor(Submission submission, long nowNanos) {
        var sender = submission.sender;
        int inTheWay = overload.isShedding()
                ? inFlight.size()
                : Math.max(inFlight.timely(), inFlight.size() - lateBeyond(submission));
        inTheWay -= cluster.isStalled() && !overload.isTight() ? (int) (rate * PAUSE_NANOS) : 0;
        boolean passes = sender.isWithinShare()
                && (overload.isShedding() || sender.isBesideFlood)
                && sender.inFlight <= PASSING_PART * sender.usuallyGiven()
                && inTheWay
                        < limit.size()
                                + (sender.isBesideFlood
                                        ? Intake.MAX_UNPACED + 2 * rate * PASSING_NANOS
                                        : rate * PASSING_NANOS);
        // Rather over the limit than overdue.
        boolean isLastCall = hasSlack && nowNanos - submission.queuedNanos > LEAST_PATIENCE_NANOS;
        inTheWay -= isLastCall ? Math.min(limit.size(), submission.waiting()) : 0;
        return passes ? Math.min(submission.waiting(), roomOf(sender)) : roomBeside(inTheWay, submission);
    }

    /** A single transfer adds little to any backlog. */
    private int lateBeyond(Submission submission) {
        return (int) (Math.max(rate, submission.waiting() == 1 ? FairShares.LEAST_RATE / 2 : 0) * LATE_BEYOND_NANOS);
    }

    int roomForOverdue(Submission submission, boolean isUrgent) {
        return roomBeside(inFlight.size() + (isUrgent ? 0 : (int) (RESERVED * limit.size())), submission);
    }

    /** The lines of a large request get what the others leave, unless their sender is within its share. */
    int roomForBulk(Sender sender) {
        int inTheWay = sender.isWithinShare() && overload.isShedding() ? sender.inFlight : inFlight.size();
        return Math.min(roomOf(sender), limit.sizeForBulk() - inTheWay);
    }

    /** Whether it has waited its time for room, or has too little left. */
    boolean isOverdue(Submission submission, long nowNanos) {
        long spareNanos = Timeline.BUDGET_NANOS - cluster.latencyNanos();
        long patienceNanos =
                Math.clamp((long) (PATIENCE * (double) spareNanos), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
        if (overload.isShedding() && !submission.sender.isWithinShare()) {
            patienceNanos =
                    (long) ((cluster.isFlooded() && !submission.hasBegun() ? PATIENCE_IN_FLOOD : PATIENCE_IN_OVERLOAD)
                            * (double) patienceNanos);
        }
        return nowNanos - submission.queuedNanos > deadline.stretch(patienceNanos)
                || nowNanos - submission.arrivedNanos > deadline.stretch(Math.max(MOST_PATIENCE_NANOS, spareNanos));
    }

    /**
     * A request that is large beside the limit would hardly ever fit, so any room will do for it. Only in an overload is it cut to the
     * limit. It then begins once half of it fits, or half of the limit is free.
     */
    private int roomBeside(int others, Submission submission) {
        int free = Math.max(0, limit.size() - others);
        int lines = Math.min(submission.waiting(), roomOf(submission.sender));
        if (!overload.isShedding()) {
            return free >= (2 * lines <= limit.size() ? lines : 1) ? lines : 0;
        }
        return submission.hasBegun() || 2 * free >= Math.min(lines, limit.size()) ? Math.min(lines, free) : 0;
    }
}
