package ringwatch.cluster;

import ringwatch.loop.Nanos;

/** Says when to offer something to the leader again: at once under a new leader, else after a wait that doubles. */
public final class Resend {
    private static final long FIRST_WAIT_NANOS = Nanos.millis(50);
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(400);

    private long term;
    private long sentNanos;
    private long waitNanos = FIRST_WAIT_NANOS;

    public Resend(long nowNanos, long term) {
        this.sentNanos = nowNanos;
        this.term = term;
    }

    public boolean isDue(long nowNanos, long currentTerm) {
        return currentTerm != term || nowNanos - sentNanos >= waitNanos;
    }

    public void onResent(long nowNanos, long currentTerm) {
        waitNanos = currentTerm != term ? FIRST_WAIT_NANOS : Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
        sentNanos = nowNanos;
        term = currentTerm;
    }

    /** Something new was offered. */
    public void restart(long nowNanos, long currentTerm) {
        onResent(nowNanos, currentTerm);
        waitNanos = FIRST_WAIT_NANOS;
    }
}
