package ringwatch.cluster.uplink;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.Leadership.Leader;

/**
 * Says when to offer something to the leader again: at once under a new leader, else after a wait that doubles. A leader
 * that has just claimed the lead counts as new, since what reached it earlier was not taken.
 */
public final class Resend {
    private static final long FIRST_WAIT_NANOS = Nanos.millis(50);
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(400);

    private Leader sentTo;
    private long sentNanos;
    private long waitNanos = FIRST_WAIT_NANOS;

    public Resend(long nowNanos, Leader leader) {
        this.sentNanos = nowNanos;
        this.sentTo = leader;
    }

    public boolean isDue(long nowNanos, Leader leader) {
        return isNew(leader) || nowNanos - sentNanos >= waitNanos;
    }

    public boolean isNew(Leader leader) {
        return !leader.equals(sentTo);
    }

    /** The log has shown part of what was offered. */
    public void onProgress(long nowNanos) {
        restart(nowNanos, sentTo);
    }

    public void onResent(long nowNanos, Leader leader) {
        waitNanos = leader.equals(sentTo) ? Math.min(2 * waitNanos, LONGEST_WAIT_NANOS) : FIRST_WAIT_NANOS;
        sentNanos = nowNanos;
        sentTo = leader;
    }

    /** Something new was offered. */
    public void restart(long nowNanos, Leader leader) {
        onResent(nowNanos, leader);
        waitNanos = FIRST_WAIT_NANOS;
    }
}
