package ringwatch.cluster.reads;

import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.loop.Nanos;

/**
 * A budget for something that speeds one check up at the cost of all, spent on those with the least {@linkplain Job#slackNanos slack}.
 * The less of it is left, the less slack a check may have, so that limit settles where spending meets earning. It is earned by any
 * count that rises, such as the time. Any thread may call.
 */
final class Allowance {
    /** A check with more is in no danger, however much is left. */
    private static final long MOST_SLACK_NANOS = Nanos.millis(80);

    private final long price;
    private final int mostSaved;

    /** The count at which all that was spent is earned back. */
    private final AtomicLong paidAt;

    Allowance(long price, int mostSaved, long count) {
        this.price = price;
        this.mostSaved = mostSaved;
        this.paidAt = new AtomicLong(count);
    }

    /** A check gets some now if it has less slack than this. */
    long slackLimitNanos(long count) {
        long left = mostSaved - Math.ceilDiv(Math.max(0, paidAt.get() - count), price);
        return MOST_SLACK_NANOS * left / mostSaved;
    }

    void spend(long count) {
        paidAt.updateAndGet(paid -> (paid - count > 0 ? paid : count) + price);
    }
}
