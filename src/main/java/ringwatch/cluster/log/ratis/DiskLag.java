package ringwatch.cluster.log.ratis;

import org.apache.ratis.server.raftlog.RaftLog;

/** How long entries wait for this member's disk. It follows one entry at a time, so a wait shorter than a tick counts as none. */
final class DiskLag {
    /** The average covers about this many ticks. */
    private static final int SMOOTHING = 32;

    private long awaited = RaftLog.INVALID_LOG_INDEX;
    private long sinceNanos;
    private long usualNanos;
    private volatile long latelyNanos;

    /** On the loop. Returns how long the entry has waited so far. */
    long tick(long syncedIndex, long lastIndex, long nowNanos) {
        if (syncedIndex >= Math.min(awaited, lastIndex)) {
            awaited = lastIndex;
            sinceNanos = nowNanos;
        }
        long waitNanos = nowNanos - sinceNanos;
        usualNanos += (waitNanos - usualNanos) / SMOOTHING;
        latelyNanos = Math.max(usualNanos, waitNanos);
        return waitNanos;
    }

    /** From any thread: the usual wait, or the present one if that is longer. */
    long latelyNanos() {
        return latelyNanos;
    }
}
