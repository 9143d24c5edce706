package ringwatch.base.net;

import java.util.concurrent.TimeUnit;

/** A token bucket that may be overdrawn once, so that nothing is too large for it. It is not thread-safe. */
public final class Allowance {
    private final double perNano;
    private final long burst;
    private double left;
    private long filledNanos = System.nanoTime();

    public Allowance(long perSecond, long burst) {
        this.perNano = (double) perSecond / (double) TimeUnit.SECONDS.toNanos(1);
        this.burst = burst;
        this.left = (double) burst;
    }

    public boolean tryTake(long wanted) {
        long now = System.nanoTime();
        left = Math.min((double) burst, left + (double) (now - filledNanos) * perNano);
        filledNanos = now;
        boolean hasAny = left > 0;
        left -= hasAny ? (double) wanted : 0;
        return hasAny;
    }

    void giveBack(long taken) {
        left += (double) taken;
    }
}
