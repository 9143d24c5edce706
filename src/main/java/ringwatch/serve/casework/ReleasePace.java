package ringwatch.serve.casework;

import ringwatch.base.loop.Nanos;

/**
 * How many timeouts a node may release now. A release costs the writers about as much as a transfer, so a stall's timeouts could
 * prolong it. They get what the cluster has to spare, and only a small share while the writer lags or transfers wait.
 */
final class ReleasePace {
    /** Every node's front loop applies a batch in one piece, while transfers wait. */
    static final int LARGEST = 400;

    /** So many may go at once after a quiet time, and under strain. */
    private static final int FIRST = 16;

    private static final int MOST_UNDER_STRAIN = 4;

    /** A batch has what is allowed in this time. */
    private static final long BATCH_NANOS = Nanos.millis(30);

    /** Strain shows only a tenth of a second after its cause. So the rate starts low, and doubles this fast only beside an idle writer. */
    private static final double FIRST_PER_SECOND = 50;

    private static final long DOUBLING_NANOS = Nanos.millis(60);
    private static final long LAGS_NANOS = Nanos.millis(20);

    /**
     * Transfers can wait for longer after a stall than an instant payment has. So the share grows once timeouts have waited so long
     * beside a writer that neither lagged nor was busy. A shorter lull proves nothing: a pause idles even a writer that is the cause.
     */
    private static final long PATIENCE_NANOS = Nanos.seconds(1);

    private static final double BUSY_SHARE = 0.7;
    private static final long BUSY_SPAN_NANOS = Nanos.millis(300);
    private static final long CALM_NANOS = Nanos.millis(100);

    /** Under strain: as many as a flood may time out, and some more for a cluster that decides little. */
    private static final double SHARE_OF_DECISIONS = 0.01;

    private static final double SHARE_AFTER_PATIENCE = 0.1;
    private static final double LEAST_PER_SECOND = 2;

    private double perSecond = FIRST_PER_SECOND;
    private double allowance = FIRST;
    private boolean isCalm = true;
    private long strainedNanos;
    private long patientNanos;

    /** Of the recent time, that in which the writer had work. */
    private double busyShare;

    private long lastNanos;
    private double lastDecisions;

    /** @param decisions this node's share of all so far */
    void observe(long nowNanos, long writerLagNanos, boolean transfersWait, boolean hasBacklog, double decisions) {
        double elapsedNanos = (double) Math.clamp(nowNanos - lastNanos, 0, BUSY_SPAN_NANOS);
        double seconds = elapsedNanos / Nanos.seconds(1);
        busyShare += ((writerLagNanos > 0 ? 1 : 0) - busyShare) * elapsedNanos / BUSY_SPAN_NANOS;
        boolean lags = writerLagNanos > LAGS_NANOS;
        patientNanos = hasBacklog && !lags && busyShare <= BUSY_SHARE ? patientNanos : nowNanos;
        if (lags || transfersWait) {
            strainedNanos = nowNanos;
            isCalm = false;
        } else if (nowNanos - strainedNanos > CALM_NANOS) {
            isCalm = true;
        }
        double doublings = (isCalm && hasBacklog ? Math.pow(1 - busyShare, 2) : -0.5) * elapsedNanos / DOUBLING_NANOS;
        double batchSeconds = (double) BATCH_NANOS / Nanos.seconds(1);
        perSecond = Math.clamp(perSecond * Math.pow(2, doublings), FIRST_PER_SECOND, LARGEST / batchSeconds);
        double share = nowNanos - patientNanos > PATIENCE_NANOS ? SHARE_AFTER_PATIENCE : SHARE_OF_DECISIONS;
        double underStrain = share * Math.max(0, decisions - lastDecisions) + LEAST_PER_SECOND * seconds;
        allowance = isCalm
                ? Math.min(Math.max(FIRST, perSecond * batchSeconds), allowance + perSecond * seconds)
                : Math.min(MOST_UNDER_STRAIN, allowance + underStrain);
        lastNanos = nowNanos;
        lastDecisions = decisions;
    }

    boolean isCalm() {
        return isCalm;
    }

    int next() {
        return (int) allowance;
    }

    void onBegun(int releases) {
        allowance -= releases;
    }

    /** For a batch of which most need no release. */
    void charge(int looks) {
        allowance -= isCalm ? 0 : looks;
    }
}
