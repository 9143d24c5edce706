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
    private static final long CALM_NANOS = Nanos.millis(100);

    /** Under strain: as many as a flood may time out, and some more for a cluster that decides little. */
    private static final double SHARE_OF_DECISIONS = 0.01;

    private static final double LEAST_PER_SECOND = 2;

    private int size = FIRST;
    private double allowance = MOST_UNDER_STRAIN;
    private boolean isCalm = true;
    private long strainedNanos;
    private long lastNanos;
    private double lastDecisions;

    /** @param decisions this node's share of all so far */
    void observe(long nowNanos, long writerLagNanos, boolean isRefusing, double decisions) {
        double earned = SHARE_OF_DECISIONS * (decisions - lastDecisions)
                + LEAST_PER_SECOND * (nowNanos - lastNanos) / Nanos.seconds(1);
        allowance = Math.min(MOST_UNDER_STRAIN, allowance + Math.max(0, earned));
        lastNanos = nowNanos;
        lastDecisions = decisions;
        if (isRefusing || writerLagNanos > LAGS_NANOS) {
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
