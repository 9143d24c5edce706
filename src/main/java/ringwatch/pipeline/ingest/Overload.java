package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * Says when to shed load. A burst or a stall leaves overdue transfers in the queues, which then drain. Only a queue that stands is an
 * overload, as in CoDel. Meanwhile the concurrency limit keeps the cluster well, so there is no hurry to tell them apart. Owned by the
 * front loop.
 */
final class Overload {
    /** The longest stall that is sat out. */
    static final long STALL_NANOS = Nanos.millis(1250);

    /** Should it go on for longer, those that came in this much of it are still not shed. */
    private static final long SPARED_NANOS = Nanos.seconds(1);

    /** A queue stands if it still grows after so long, or after a stall. */
    private static final long BURST_NANOS = Nanos.millis(400);

    /** A period counts as stalled below this share of the usual throughput. */
    private static final double STALLED_SPEED = 0.75;

    /** A shorter one costs too few timeouts to refuse anybody for, and so few large requests can meet by chance. */
    private static final int LEAST_STANDING = 50;

    private static final int LEAST_REQUESTS = 7;

    /** At a high rate it must be what is decided in this time, which one starved node does not gather. */
    private static final long LEAST_STANDING_NANOS = Nanos.millis(20);

    /** It also stands if it is longer than a stall would leave, by so many. */
    private static final int LARGEST_BURST = 50 * Intake.MAX_UNPACED;

    /** One node's part of such a queue is not let in before the reports of all have come. */
    private static final int LARGEST_BURST_AT_NODE = LARGEST_BURST / 5;

    /** A long stall's queue may hold what is decided in this time, and must then fall to the next. */
    private static final long LEFT_BY_STALL_NANOS = Nanos.millis(1100);

    private static final long HARMLESS_NANOS = Nanos.millis(500);

    /** A queue has drained once nothing has been overdue for so long. */
    private static final long DRAINED_NANOS = Nanos.millis(300);

    /** An overload ends so long after the last was shed, and sooner if that was few. */
    private static final long CALM_NANOS = Nanos.seconds(1);

    /** A node joins in once the others' shedding has earned this much. What one of them sheds after a pause of its own is less. */
    private static final long JOIN_NANOS = Nanos.millis(250);

    /** A pause sheds some at any load, which must not keep an overload going. It takes this share, and a period earns only so many more. */
    private static final double LEAST_SHED = 0.02;

    private static final int MOST_GAINED = 2;

    private volatile boolean isShedding;
    private double sheddingLeftNanos;

    // As of the last two periods. What was overdue before a stall of this node says nothing of the wave behind it.
    private long lastPeriodNanos;
    private int lastOverdue;
    private int overdueBefore;

    // Of the present queue, if there is one.
    private int mostOverdue;
    private long overdueNanos;
    private long ageNanos;
    private long stalledNanos;
    private long slowNanos;

    /** It was left by a stall that was too long to sit out. */
    private boolean followsStall;

    /** From any thread. */
    boolean isShedding() {
        return isShedding;
    }

    /** Whether a node at which so many wait may let overdue ones in. */
    boolean mayDrain(int waiting) {
        return waiting < LARGEST_BURST_AT_NODE || 2 * Math.min(lastOverdue, overdueBefore) >= waiting;
    }

    /** Whether overdue transfers have only just appeared, as they do after any pause, or a long stall has only just ended. */
    boolean isYoung() {
        return !isShedding && (followsStall ? !isOld() : ageNanos <= BURST_NANOS);
    }

    /** Whether the present queue was left by a stall, and not just by a pause. */
    boolean isDrainingAStall() {
        return stalledNanos > BURST_NANOS;
    }

    /** Whether answers have been slow for some periods while the cluster worked at its full speed, which no pause explains. */
    boolean isSaturated() {
        return slowNanos > BURST_NANOS / 2 && stalledNanos == 0;
    }

    /** Whether what waits has sat out most of a stall. It is then not shed, however long that goes on. */
    boolean isInLongStall(ClusterLoad load, boolean isFlooded) {
        // A flood can make all answers late too, but it queues more than a stall would.
        boolean isSwamped = isFlooded && load.overdue() > load.throughput().in(STALL_NANOS);
        return !isShedding
                && !isSwamped
                && stalledNanos > STALL_NANOS / 2
                && stalledNanos <= SPARED_NANOS
                && load.throughput().speed() < 1 - STALLED_SPEED;
    }

    /** All is being refused for a stall. The queue's time to drain counts from the end of that, when the resends come too. */
    void onClosedByStall() {
        followsStall = true;
        ageNanos = 0;
    }

    void begin() {
        sheddingLeftNanos = CALM_NANOS;
        isShedding = true;
    }

    /**
     * When some nodes shed, all do. Else the others would queue what those refuse.
     *
     * @param isSlow the latency is over its target, which is how a slight excess begins
     * @param fits all that is sent, with its resends, is well within the proven rate. So only pauses are being shed
     */
    void endPeriod(ClusterLoad load, boolean isSlow, boolean fits, long nowNanos) {
        double gained = fits ? -MOST_GAINED : Math.min(MOST_GAINED, load.shedPerAnswer() / LEAST_SHED - 1);
        double gainedNanos = gained * Admission.PERIOD_NANOS;
        sheddingLeftNanos = stands(load, isSlow, nowNanos)
                ? CALM_NANOS
                : Math.clamp(sheddingLeftNanos + gainedNanos, 0, (double) CALM_NANOS);
        isShedding = sheddingLeftNanos > (isShedding ? 0 : JOIN_NANOS);
    }

    private boolean isOld() {
        return ageNanos > BURST_NANOS + Math.min(stalledNanos, STALL_NANOS);
    }

    /** Whether more is left than of a load of about half the capacity. It would then wait for so long that it displaces new transfers. */
    private boolean drainsTooSlowly(ClusterLoad load) {
        long leftNanos = Math.max(HARMLESS_NANOS, LEFT_BY_STALL_NANOS - ageNanos / 2);
        return ageNanos > BURST_NANOS && load.overdue() > load.throughput().atBestIn(leftNanos);
    }

    private boolean stands(ClusterLoad load, boolean isSlow, long nowNanos) {
        int overdue = load.overdue();
        overdueBefore = nowNanos - lastPeriodNanos > DRAINED_NANOS ? 0 : lastOverdue;
        lastPeriodNanos = nowNanos;
        lastOverdue = overdue;
        slowNanos = isSlow ? slowNanos + Admission.PERIOD_NANOS : 0;
        if (!load.hasOverdue() && !isSlow && (mostOverdue == 0 || nowNanos - overdueNanos > DRAINED_NANOS)) {
            mostOverdue = 0;
            ageNanos = 0;
            stalledNanos = 0;
            followsStall = false;
            return false;
        }
        overdueNanos = load.hasOverdue() || isSlow ? nowNanos : overdueNanos;
        // Until the limits have caught up with a jump of the load, the queue is their doing.
        ageNanos += load.throughput().isRising() && !isSlow ? 0 : Admission.PERIOD_NANOS;
        stalledNanos += load.throughput().speed() < STALLED_SPEED ? Admission.PERIOD_NANOS : 0;
        double least = Math.max(LEAST_STANDING, load.throughput().in(LEAST_STANDING_NANOS));
        boolean isLong = overdue > least / (isSaturated() ? 5 : 1)
                && load.overdueRequests() > (slowNanos > BURST_NANOS ? 2 : LEAST_REQUESTS);
        boolean grows = overdue > mostOverdue;
        mostOverdue = Math.max(mostOverdue, overdue);
        return (grows && isLong && isOld())
                || (followsStall && isLong && drainsTooSlowly(load))
                || overdue > LARGEST_BURST + load.throughput().in(STALL_NANOS);
    }
}
