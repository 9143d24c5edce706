package ringwatch.cluster.uplink;

import ringwatch.base.loop.Nanos;

/**
 * Says when to offer something to the leader again: at once under a new leader or by a new route, else after a wait that doubles. A leader
 * that has just claimed the lead counts as new, since what reached it earlier was not taken.
 */
public final class Resend {
    private static final long FIRST_WAIT_NANOS = Nanos.millis(50);
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(400);

    private Route sentTo;
    private long sentNanos;
    private long waitNanos = FIRST_WAIT_NANOS;

    public Resend(long nowNanos, Route route) {
        this.sentNanos = nowNanos;
        this.sentTo = route;
    }

    public boolean isDue(long nowNanos, Route route) {
        return isNew(route) || nowNanos - sentNanos >= waitNanos;
    }

    public boolean isNew(Route route) {
        return !route.equals(sentTo);
    }

    /** The log has shown part of what was offered. */
    public void onProgress(long nowNanos) {
        restart(nowNanos, sentTo);
    }

    public void onResent(long nowNanos, Route route) {
        waitNanos = route.equals(sentTo) ? Math.min(2 * waitNanos, LONGEST_WAIT_NANOS) : FIRST_WAIT_NANOS;
        sentNanos = nowNanos;
        sentTo = route;
    }

    /** Something new was offered. */
    public void restart(long nowNanos, Route route) {
        onResent(nowNanos, route);
        waitNanos = FIRST_WAIT_NANOS;
    }
}
