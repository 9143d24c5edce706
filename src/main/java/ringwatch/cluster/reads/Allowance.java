package ringwatch.cluster.reads;

import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.loop.Trial;

/**
 * A node's budget for something that speeds one check up at the cost of all, spent on the oldest. The more of it has lately been
 * spent, the older a check must be, so that age settles where the spending meets the rate. Any thread may call.
 */
final class Allowance {
    private final String name;
    private final int perSecond;
    private final double leastAge;

    /** When all that was spent is earned back. */
    private final AtomicLong paidNanos;

    Allowance(String name, int perSecond, double leastAge, long now) {
        this.name = name;
        this.perSecond = perSecond;
        this.leastAge = leastAge;
        this.paidNanos = new AtomicLong(now);
    }

    /** A check gets some now if it has less slack than this. */
    long slackLimitNanos(long now) {
        double spent = (double) Math.max(0, paidNanos.get() - now) / Trial.nanos("saved", 400);
        long least = Trial.nanos(name.equals("urgent") ? "urgentAge" : "earlyAge", leastAge);
        return (long) ((1 - spent) * least);
    }

    void spend(long now) {
        long costNanos = (long) (1e9 / Trial.of(name, perSecond));
        paidNanos.updateAndGet(paid -> (paid - now > 0 ? paid : now) + costNanos);
    }
}
