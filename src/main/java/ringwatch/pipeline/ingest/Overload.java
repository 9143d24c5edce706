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

    /** A queue stands if it still grows after so long at full speed, or after a dip of the speed that is too long to sit out. */
    private static final long BURST_NANOS = Nanos.millis(300);

    private static final long DIP_NANOS = Nanos.seconds(2);
    private static final double FULL_SPEED = 0.95;

    /** It also stands if it holds what is decided in this time, and no stall excuses half of that. */
    private static final long LONGEST_QUEUE_NANOS = Nanos.seconds(1);

    /** No wave is drained that is larger than a stall's queue by so many. */
    private static final int LARGEST_WAVE = 50 * Intake.MAX_UNPACED;

    /** For so long after refusals their resends come. A queue of what is decided in the second time is then no burst. */
    private static final long RESENDS_NANOS = Nanos.millis(2500);

    private static final long QUEUE_OF_RESENDS_NANOS = Nanos.millis(250);

    /** So few transfers or requests can meet by chance, and one starved node gathers what is decided in this time. */
    private static final int FEW = 20;

    private static final int FEW_REQUESTS = 3;
    private static final long FEW_NANOS = Nanos.millis(20);

    /** A pause sheds some at any load. So shedding ends once it has been under this share for so long, or once the load fits. */
    private static final double LEAST_SHED = 0.02;

    private static final long CALM_NANOS = Nanos.millis(500);
    private static final double FITTING = 0.9;

    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private volatile boolean isShedding;
    private long calmNanos;
    private long resendsLeftNanos;

    // Of the present queue.
    private int mostQueued;
    private long saturatedNanos;
    private long fullSpeedNanos;

    Overload(ClusterLoad cluster, LatencyTarget target) {
        this.target = target;
        this.cluster = cluster;
    }

    /** From any thread. */
    boolean isShedding() {
        return isShedding;
    }

    /** Whether more wait than can meet by chance. */
    boolean hasQueue() {
        return cluster.queued().all() > cluster.bestIn(FEW_NANOS);
    }

    void begin() {
        isShedding = true;
        calmNanos = 0;
    }

    /**
     * When some nodes shed, all do. Else the others would queue what those refuse.
     *
     * @param wasClosed transfers were refused because the node could take none
     */
    void endPeriod(boolean wasClosed) {
        resendsLeftNanos = wasClosed || isShedding ? RESENDS_NANOS : resendsLeftNanos - Admission.PERIOD_NANOS;
        boolean fits = cluster.isOfferedUnder(FITTING);
        if (stands(cluster.queued()) || (cluster.shedsOver(LEAST_SHED) && !fits)) {
            begin();
        } else {
            calmNanos += Admission.PERIOD_NANOS;
            isShedding = isShedding && calmNanos < CALM_NANOS && !fits;
        }
    }

    private boolean stands(Load.Queued queued) {
        int overdue = queued.overdue();
        boolean grows = queued.all() > mostQueued;
        mostQueued = queued.all() <= FEW ? 0 : Math.max(mostQueued, queued.all());
        // While answers are quick, a queue is the limit's doing, and the limit grows.
        boolean isSaturated = cluster.latencyNanos() > target.quickNanos();
        saturatedNanos = overdue == 0 ? 0 : saturatedNanos + (isSaturated ? Admission.PERIOD_NANOS : 0);
        boolean isFull = cluster.runsAt(FULL_SPEED) && (target.isQueued() || (isSaturated && overdue > 0));
        fullSpeedNanos = Math.clamp(fullSpeedNanos + (isFull ? 1 : -1) * Admission.PERIOD_NANOS, 0, 2 * BURST_NANOS);
        if (overdue <= Math.max(FEW, cluster.bestIn(FEW_NANOS)) || queued.overdueRequests() <= FEW_REQUESTS) {
            return false;
        }
        boolean isTooLong = overdue > cluster.atMostIn(LONGEST_QUEUE_NANOS / 2) && queued.all() > cluster.atMostIn(LONGEST_QUEUE_NANOS);
        return (grows && ((isFull && fullSpeedNanos > BURST_NANOS) || saturatedNanos > DIP_NANOS))
                || (isTooLong && saturatedNanos > BURST_NANOS)
                || (isSaturated && resendsLeftNanos > 0 && overdue > cluster.atMostIn(QUEUE_OF_RESENDS_NANOS))
                || overdue > LARGEST_WAVE + cluster.bestIn(STALL_NANOS);
    }
}
