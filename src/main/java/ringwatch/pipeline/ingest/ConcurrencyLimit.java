package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * How many transfers this node may have in flight: its part of what the cluster decides, at its best rate, in the time of the {@link
 * LatencyTarget}. By Little's law answers then take that time if the cluster is full. If they take less, the rate rises, and the limit
 * with it. A stall or a dip does not cut it, so the cluster runs at full speed again the moment that it can. Owned by the front loop.
 */
final class ConcurrencyLimit {
    /** So many are taken to be harmless before any answer shows it. */
    private static final int FIRST = 50;

    /** They may take this much longer than their trips through the log. */
    private static final long FIRST_QUEUE_NANOS = Nanos.millis(26);

    /** A rate that has not lasted adds room for so many at most. */
    private static final int MOST_UNPROVEN = Intake.MAX_UNPACED;

    /** While answers are quick, the trial grows to this multiple of what is used. */
    private static final double HEADROOM = 2;

    /** Slow answers may be only those of a pause, and the transfers behind it need room. After so many periods they are a queue's. */
    private static final int PAUSE_PERIODS = 4;

    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private int size;
    private int sizeForBulk;

    /** A burst or a new load cannot wait for the reports to show a rate. So the node tries more by itself, as in TCP's slow start. */
    private double trial = FIRST;

    /** Lines that wait for their look-ups are in flight for so many times longer, and load the cluster no more. */
    private double stretch = 1;

    private boolean isTight;
    private int mostUsed;
    private int queuedPeriods;

    ConcurrencyLimit(ClusterLoad cluster, LatencyTarget target) {
        this.cluster = cluster;
        this.target = target;
    }

    int size() {
        return Math.max(size, (int) trial);
    }

    /** For lines that lose nothing by waiting, and so should make no queue. They begin with as many as one request can bring at once. */
    int sizeForBulk() {
        return (int) (stretch * Math.max(sizeForBulk, Math.max(trial, Math.min(HEADROOM * trial, Intake.MAX_UNPACED))));
    }

    void onUsed(int inFlight) {
        mostUsed = Math.max(mostUsed, inFlight);
    }

    /** An answer came so soon with so many in flight. If that leaves room for more, the trial doubles with each round trip. */
    void onAnswer(int inFlight, long latencyNanos, long savingNanos, long lookUpNanos) {
        double own = Math.min(HEADROOM, 1 + (double) lookUpNanos / (double) (latencyNanos + 1));
        stretch += (own - stretch) / FIRST;
        long harmlessNanos = ClusterLoad.TRIPS * savingNanos + FIRST_QUEUE_NANOS;
        long slowestNanos = Math.max(latencyNanos, cluster.latencyNanos());
        if (!isTight && slowestNanos < target.quickNanos()) {
            // At worst the latency grows in proportion.
            double safe =
                    inFlight / own * Math.min(HEADROOM, (double) target.openNanos() / (double) (slowestNanos + 1));
            trial = size() < safe ? size() + 1 : trial;
        } else if (cluster.bestIn(1) == 0 && inFlight > 0 && latencyNanos > harmlessNanos + FIRST_QUEUE_NANOS / 2) {
            // With no rate known, the reports would come too late to show that the first guess was too high.
            trial = Math.min(trial, inFlight / own * (double) harmlessNanos / (double) latencyNanos);
        }
    }

    /** @param isTight the cluster is full, so there is nothing to try, and no room for a pause */
    void endPeriod(int inFlight, boolean isTight) {
        this.isTight = isTight;
        queuedPeriods = target.isQueued() ? queuedPeriods + 1 : 0;
        boolean isIdle = inFlight == 0 && !cluster.hasAnswers();
        // What one wave has shown does not stay open for the next.
        trial = Math.min(trial, Math.max(FIRST, HEADROOM * mostUsed));
        if (isTight) {
            trial = 0;
        } else if (isIdle || cluster.latencyNanos() < target.quickNanos()) {
            trial = Math.max(trial, isIdle ? FIRST : Math.min(FIRST, trial + 2));
        } else if (target.isQueued() && (cluster.runsAt(Overload.FULL_SPEED) || queuedPeriods > PAUSE_PERIODS)) {
            trial = Math.min(trial, mostUsed) * target.quickNanos() / cluster.latencyNanos();
        }
        size = inTime(isTight ? target.nanos() : target.openNanos());
        sizeForBulk = inTime(target.strictNanos());
        mostUsed = inFlight;
    }

    /** However slow the answers are, it allows the rate that any cluster can carry. */
    private int inTime(long nanos) {
        double least = cluster.equalPart() * FairShares.LEAST_RATE * (double) Math.max(nanos, cluster.latencyNanos());
        double part = isTight ? cluster.partAnswered() : cluster.partOffered();
        double proven = part * cluster.bestIn(nanos);
        double able = Math.clamp(part * cluster.recentIn(nanos), proven, proven + MOST_UNPROVEN);
        return (int) (1 + Math.max(least, able));
    }
}
