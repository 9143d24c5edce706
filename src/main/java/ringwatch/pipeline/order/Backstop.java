package ringwatch.pipeline.order;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;

/**
 * Tells the leader which transfers it has seen undecided for half a second. Their owners should have timed them out long
 * ago, and are probably gone. It counts steps and skips none, so after its own stall or its election the leader still
 * waits for the verdicts that are on their way.
 */
final class Backstop {
    private static final long STEP_NANOS = Nanos.millis(100);
    private static final long PATIENCE_NANOS = Nanos.millis(500);

    private final long steps;

    /** The last position saved at each recent step. */
    private final LongArrayFIFOQueue saved = new LongArrayFIFOQueue();

    private long stepNanos;
    private long overdueThrough;

    Backstop(Deadline deadline) {
        steps = Math.ceilDiv(deadline.stretch(PATIENCE_NANOS), STEP_NANOS);
    }

    void restart(long nowNanos) {
        saved.clear();
        stepNanos = nowNanos;
        overdueThrough = 0;
    }

    long overdueThrough(long nowNanos, long lastPosition) {
        if (nowNanos - stepNanos >= STEP_NANOS) {
            stepNanos = nowNanos;
            saved.enqueue(lastPosition);
            if (saved.size() > steps) {
                overdueThrough = saved.dequeueLong();
            }
        }
        return overdueThrough;
    }
}
