package ringwatch.cluster.uplink;

import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;

/** Notices that this node has stood still, from a gap in something that a running node does several times a second. One thread tells it, and any may ask. */
public final class Waking {
    /** For so long after a pause, what arrives may have lain in a socket throughout. */
    private static final long WAKING_NANOS = Nanos.seconds(1);

    private final long stillNanos;
    private volatile long ranNanos;
    private volatile long awakeNanos;

    public Waking(long nowNanos, Deadline deadline) {
        stillNanos = deadline.stretch(Outbox.IN_TOUCH_NANOS);
        ranNanos = nowNanos;
        awakeNanos = nowNanos;
    }

    public void onRunning(long nowNanos) {
        if (hasStoodStill(nowNanos)) {
            awakeNanos = nowNanos + WAKING_NANOS;
        }
        ranNanos = nowNanos;
    }

    /** Whether what arrived then may have been sent before a pause. */
    public boolean mayBeStale(long arrivedNanos) {
        return hasStoodStill(arrivedNanos) || arrivedNanos - awakeNanos < 0;
    }

    private boolean hasStoodStill(long nowNanos) {
        return nowNanos - ranNanos > stillNanos;
    }
}
