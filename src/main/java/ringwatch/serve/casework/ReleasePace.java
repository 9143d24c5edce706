package ringwatch.serve.casework;

import ringwatch.base.loop.Nanos;

/**
 * How many timeouts a node may release at once. A release costs the writers about as much as a transfer, so a stall's timeouts could
 * prolong it. They get what the writer has to spare, and only a small share while it lags or the node refuses transfers.
 */
final class ReleasePace {
    /** Every node's front loop applies a batch in one piece, while transfers wait. */
    static final int LARGEST = 400;

    private static final int FIRST = 16;
    private static final int MOST_UNDER_STRAIN = 4;
    private static final long LAGS_NANOS = Nanos.millis(20);

    /**
     * Refusals can outlast a stall by longer than an instant payment has. So they no longer count once timeouts have waited so long beside
     * a writer that neither lagged nor was busy. A shorter lull proves nothing: a pause or a low limit idles even a writer that causes them.
     */
    private static final long PATIENCE_NANOS = Nanos.seconds(1);

    private static final double BUSY_SHARE = 0.7;
    private static final long BUSY_SPAN_NANOS = Nanos.millis(300);
    private static final long CALM_NANOS = Nanos.millis(100);

    /** Under strain: as many as a flood may time out, and some more for a cluster that decides little. */
    private static final double SHARE_OF_DECISIONS = 0.01;

    private static final double LEAST_PER_SECOND = 2;

    private int size = FIRST;
    private double allowance = MOST_UNDER_STRAIN;
    private boolean isCalm = true;
    private long strainedNanos;
    private long patientNanos;

    /** Of the recent time, that in which the writer had work. */
    private double busyShare;

    private long lastNanos;
    private double lastDecisions;

    /** @param decisions this node's share of all so far */
    void observe(long nowNanos, long writerLagNanos, boolean isRefusing, boolean hasBacklog, double decisions) {
        busyShare += ((writerLagNanos > 0 ? 1 : 0) - busyShare)
                * Math.clamp((double) (nowNanos - lastNanos) / BUSY_SPAN_NANOS, 0, 1);
        boolean lags = writerLagNanos > LAGS_NANOS;
        patientNanos = hasBacklog && !lags && busyShare <= BUSY_SHARE ? patientNanos : nowNanos;
        boolean isOverdue = nowNanos - patientNanos > PATIENCE_NANOS;
        double earned = SHARE_OF_DECISIONS * (decisions - lastDecisions)
                + LEAST_PER_SECOND * (nowNanos - lastNanos) / Nanos.seconds(1);
        allowance = Math.min(MOST_UNDER_STRAIN, allowance + Math.max(0, earned));
        lastNanos = nowNanos;
        lastDecisions = decisions;
        if (lags || (isRefusing && !isOverdue)) {
            strainedNanos = nowNanos;
            size = isCalm ? Math.max(FIRST, size / 2) : size;
            isCalm = false;
        } else if (nowNanos - strainedNanos > CALM_NANOS) {
            isCalm = true;
        }
    }

    boolean isCalm() {
        return isCalm;
    }

    int next() {
        return isCalm ? size : (int) allowance;
    }

    /** The writer's lag shows only after the next batch has begun, so they grow slowly. */
    void onBegun(int releases) {
        if (isCalm) {
            size = Math.clamp(releases + releases / 4, FIRST, LARGEST);
        }
        charge(releases);
    }

    void charge(int releases) {
        allowance -= isCalm ? 0 : releases;
    }
}
