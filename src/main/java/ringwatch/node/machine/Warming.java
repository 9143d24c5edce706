package ringwatch.node.machine;

import ringwatch.base.loop.Nanos;
import ringwatch.node.Progress;

/** What a node and its warm-up tell each other. Any thread may call. */
public final class Warming {
    private static final long QUIET_NANOS = Nanos.seconds(1);

    private volatile boolean isWarm;
    private volatile long quietFromNanos;
    private long transfers = -1;

    public Warming(long nowNanos) {
        quietFromNanos = nowNanos;
    }

    /** The node need not wait for its warm-up any longer. */
    public void onWarm() {
        isWarm = true;
    }

    public boolean isWarm() {
        return isWarm;
    }

    /** Whether no live transfer has come lately, to any node. */
    public boolean isQuiet(long nowNanos) {
        return nowNanos - quietFromNanos >= 0;
    }

    public synchronized void onProgress(Progress progress, long nowNanos) {
        if (transfers >= 0 && progress.transfers() != transfers) {
            quietFromNanos = nowNanos + QUIET_NANOS;
        }
        transfers = progress.transfers();
    }
}
