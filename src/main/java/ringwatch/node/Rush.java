package ringwatch.node;

import ringwatch.base.loop.Nanos;

/**
 * Tells when transfers come so fast that processor time is worth more than a few milliseconds of latency. In such a <i>rush</i> the
 * leader makes fewer entries, and on one machine checks get no head start. Each node judges by the log, so all soon agree. Only speed depends on it.
 * Owned by the front loop.
 */
final class Rush {
    private static final long PERIOD_NANOS = Nanos.millis(500);

    /** A rush lasts down to this share of its rate, so that a steady load does not go in and out of it. */
    private static final double LASTING_SHARE = 0.8;

    private final int nodeRate;
    private long beganNanos;
    private long transfersBefore = -1;
    private boolean isOn;

    /** It begins at so many transfers a second for each node. */
    Rush(int nodeRate) {
        this.nodeRate = nodeRate;
    }

    boolean isOn() {
        return isOn;
    }

    /** Takes the count of all live transfers that the log has had. */
    void tick(long nowNanos, long transfers, int nodes) {
        if (transfersBefore >= 0) {
            if (nowNanos - beganNanos < PERIOD_NANOS) {
                return;
            }
            double rate = 1e9 * (double) (transfers - transfersBefore) / (double) (nowNanos - beganNanos);
            isOn = rate >= (isOn ? LASTING_SHARE : 1) * nodeRate * nodes;
        }
        beganNanos = nowNanos;
        transfersBefore = transfers;
    }
}
