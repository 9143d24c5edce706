package ringwatch.log.ratis;

import org.apache.ratis.server.raftlog.RaftLog;

/** How long entries wait for this member's disk. It follows one entry at a time, so a wait shorter than a tick counts as none. */
final class DiskLag {
    /** The average covers about this many ticks. */
    private static final int SMOOTHING = 32;

    private long awaited = RaftLog.INVALID_LOG_INDEX;
    private long sinceNanos;
    private volatile long usualNanos;

    /** On the loop. Returns how long the entry has waited so far. */
    long tick(long syncedIndex, long lastIndex, long nowNanos) {
        if (syncedIndex >= Math.min(awaited, lastIndex)) {
            awaited = lastIndex;
            sinceNanos = nowNanos;
        }
        long waitNanos = nowNanos - sinceNanos;
        long usual = usualNanos;
        usualNanos = usual + (waitNanos - usual) / SMOOTHING;
        return waitNanos;
    }

    /** From any thread. */
    long usualNanos() {
        return usualNanos;
    }
}
