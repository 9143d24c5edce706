package ringwatch.node.machine;

import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.node.Progress;

/** What a node and its warm-up tell each other. Any thread may call. */
public final class Warming {
    private static final long QUIET_NANOS = Nanos.seconds(1);

    /** Longer than the gap between two files of an import. */
    private static final long IDLE_NANOS = Nanos.seconds(3);

    private volatile boolean isWarm;
    private volatile long quietFromNanos;
    private volatile long idleFromNanos;
    private @Nullable Progress last;

    public Warming(long nowNanos) {
        quietFromNanos = nowNanos;
        idleFromNanos = nowNanos;
    }

    /** The node need not wait for its warm-up any longer. */
    public void onWarm() {
        isWarm = true;
    }

    public boolean isWarm() {
        return isWarm;
    }

    /** Whether a live transfer has come lately, to any node. */
    public boolean hasTransfers(long nowNanos) {
        return nowNanos - quietFromNanos < 0;
    }

    /** Whether nothing at all has been saved lately, and no import has left work to do. */
    public boolean isIdle(long nowNanos) {
        return nowNanos - idleFromNanos >= 0;
    }

    public synchronized void onProgress(Progress progress, long nowNanos) {
        if (last != null && progress.transfers() != last.transfers()) {
            quietFromNanos = nowNanos + QUIET_NANOS;
        }
        if (progress.isSettling() || (last != null && progress.events() != last.events())) {
            idleFromNanos = nowNanos + IDLE_NANOS;
        }
        last = progress;
    }
}
