package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * Says when to shed load. A burst or a stall leaves overdue transfers in the queues, which then drain. Only those of a cluster that has
 * been full for a while are an overload, as in CoDel. Meanwhile the concurrency limit keeps the cluster well, so there is no hurry to
 * tell them apart. Owned by the front loop.
 */
final class Overload {
    /** The longest stall that is sat out. */
    static final long STALL_NANOS = Nanos.millis(1250);

    /** The cluster is full while answers wait inside it, though it runs at this share of its best rate. */
    static final double FULL_SPEED = 0.9;

    /** A burst fills it for so long, and chance for as long as so many requests take. No more than the last is remembered. */
    private static final long BURST_NANOS = Nanos.millis(300);

    private static final int BY_CHANCE = 40;
    private static final long LONGEST_FULL_NANOS = 3 * BURST_NANOS;

    /** If only what is decided in this time is overdue, beyond what may be late in any second, timeouts cost less than refusals. */
    private static final long HARMLESS_NANOS = Nanos.millis(5);

    /** A dip of the speed is sat out for so long, unless the queue holds what is decided in the second time. */
    private static final long DIP_NANOS = Nanos.seconds(2);

    private static final long LONGEST_QUEUE_NANOS = Nanos.seconds(1);

    /** So few requests can meet by chance, and one starved node gathers what is decided in this time. */
    private static final int FEW_REQUESTS = 3;

    private static final long FEW_NANOS = Nanos.millis(40);

    /** No wave is drained that is larger than a stall's queue by so many. */
    private static final int LARGEST_WAVE = 50 * Intake.MAX_UNPACED;

    /** For so long after refusals their resends come. A queue of what is decided in the second time is then no burst. */
    private static final long RESENDS_NANOS = Nanos.millis(2500);

    private static final long QUEUE_OF_RESENDS_NANOS = Nanos.millis(250);

    /** So long after a stall the cluster has shown its speed. Shedding also ends so long after it last mattered. */
    private static final long SETTLED_NANOS = Nanos.millis(500);

    /** A pause sheds some at any load, so under this share does not matter. Nor does any, once all that is sent fits the best rate. */
    private static final double LEAST_SHED = 0.02;

    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private volatile boolean isShedding;

    // The time since shedding last mattered, since it was last on, and since the node last refused all.
    private long calmNanos;
    private long unshedNanos = RESENDS_NANOS;
    private long openNanos = RESENDS_NANOS;

    /** It counts up while the cluster is full, and down while it is not. */
    private long fullNanos;

    private boolean isFullForLong;

    // Of the present queue.
    private int mostQueued;
    private long overdueNanos;

    Overload(ClusterLoad cluster, LatencyTarget target) {
        this.target = target;
        this.cluster = cluster;
    }

    /** From any thread. */
    boolean isShedding() {
        return isShedding;
    }

    /** Whether load is being shed, or will be as soon as some is overdue. */
    boolean isTight() {
        return isShedding || isFullForLong;
    }

    /** Whether the cluster has lately been full, so that shedding may soon begin. */
    boolean isNear() {
        return isShedding || fullNanos > 0;
    }

    /** Whether more wait than can meet by chance. */
    boolean hasQueue() {
        return cluster.queued().all() > cluster.bestIn(FEW_NANOS / 2);
    }

    void begin() {
        isShedding = true;
        calmNanos = 0;
    }

    /**
     * When some nodes shed, all do. Else the others would queue what those refuse.
     *
     * @param wasClosed transfers were refused because the node could take none
     * @param hasExcuse a stall accounts for a queue
     */
    void endPeriod(boolean wasClosed, boolean hasExcuse, double requestSize) {
        var queued = cluster.queued();
        openNanos = wasClosed ? 0 : openNanos + Admission.PERIOD_NANOS;
        unshedNanos = isShedding ? 0 : unshedNanos + Admission.PERIOD_NANOS;
        overdueNanos = queued.overdue() == 0 ? 0 : overdueNanos + Admission.PERIOD_NANOS;
        noteFullness(queued, hasExcuse, requestSize);
        boolean fits = cluster.isOfferedUnder(FULL_SPEED);
        if (overflows(queued)
                || drainsTooSlowly(queued)
                || stands(queued)
                || (cluster.shedsOver(LEAST_SHED) && !fits)) {
            begin();
        } else {
            calmNanos += Admission.PERIOD_NANOS;
            isShedding = isShedding && calmNanos < SETTLED_NANOS && !fits;
        }
        mostQueued = queued.all() == 0 ? 0 : Math.max(mostQueued, queued.all());
    }

    private void noteFullness(Load.Queued queued, boolean hasExcuse, double requestSize) {
        // Just after shedding, a queue is that of the resends. Their timeouts cost speed, so it would pass for a dip.
        boolean isFull = (cluster.runsAt(FULL_SPEED) || unshedNanos < RESENDS_NANOS)
                && (target.isQueued() || cluster.shedsOver(LEAST_SHED))
                && (!hasExcuse || queued.overdue() > cluster.atMostIn(2 * FEW_NANOS));
        fullNanos = Math.clamp(fullNanos + (isFull ? 1 : -1) * Admission.PERIOD_NANOS, 0, LONGEST_FULL_NANOS);
        double size = Math.max(requestSize, queued.overdue() / (double) Math.max(1, queued.overdueRequests()));
        isFullForLong = fullNanos >= BURST_NANOS && cluster.atMostIn(fullNanos) >= BY_CHANCE * size;
    }

    private boolean overflows(Load.Queued queued) {
        double harmless =
                cluster.bestIn(HARMLESS_NANOS) + target.toleratedLateShare() * cluster.bestIn(LONGEST_QUEUE_NANOS);
        return isFullForLong && queued.overdue() > harmless;
    }

    /**
     * Whether a long stall has left more than a load of about half the capacity does. That would wait until it displaces new transfers,
     * and then time those out. A cluster that is often late has no room to spare at all.
     */
    private boolean drainsTooSlowly(Load.Queued queued) {
        if (openNanos == 0 || openNanos >= RESENDS_NANOS) {
            return false;
        }
        return target.isOftenLate()
                ? queued.all() > cluster.atMostIn(QUEUE_OF_RESENDS_NANOS)
                : openNanos > SETTLED_NANOS && queued.all() > cluster.atMostIn(LONGEST_QUEUE_NANOS - openNanos / 5);
    }

    /** For a cluster that has lost speed or never shown it, and so is not known to be full. */
    private boolean stands(Load.Queued queued) {
        int overdue = queued.overdue();
        if (overdue <= cluster.atMostIn(FEW_NANOS) || queued.overdueRequests() <= FEW_REQUESTS) {
            return false;
        }
        double longest = cluster.atMostIn(LONGEST_QUEUE_NANOS);
        boolean hasResends = Math.min(openNanos, unshedNanos) < RESENDS_NANOS;
        // While answers are quick, a queue is the limit's doing, and the limit grows.
        return (target.isQueued() && overdueNanos > DIP_NANOS && queued.all() > mostQueued)
                || (target.isQueued() && hasResends && overdue > cluster.atMostIn(QUEUE_OF_RESENDS_NANOS))
                || (overdueNanos > BURST_NANOS && queued.all() > longest && overdue > longest / 2)
                || overdue > LARGEST_WAVE + cluster.bestIn(STALL_NANOS);
    }
}
