package ringwatch.pipeline.ingest;

import java.util.Arrays;
import ringwatch.base.loop.Nanos;

/**
 * How much of the time of slow answers a rationed window need not answer for. Transfers also wait where no loop can measure it: for a
 * core, in sockets and in the log. So the rest counts as a queue, whatever the loops say. Owned by the front loop.
 */
final class Allowance {
    /** While more answers than this are late, the margin grows. */
    private static final double MOST_LATE = 0.002;

    private static final long MOST_MARGIN_NANOS = Nanos.millis(30);

    /** In a period. It takes a third of a second to come, and six to go. */
    private static final long MARGIN_RISE_NANOS = Nanos.millis(5);

    private static final long MARGIN_FALL_NANOS = Nanos.micros(250);

    /** Longer than a flood takes to be noticed, or its backlog to drain. */
    private static final int BASE_PERIODS = 40;

    /** What slow answers took in the last periods in which no window was to blame. */
    private final long[] bases = new long[BASE_PERIODS];

    private int oldest;

    /** The spread of answers differs between clusters, so this is found from how many come late. */
    private long marginNanos;

    /** The least of the bases is always allowed, so that slow machines do not keep a load rationed. */
    long nanos() {
        return Math.max(Arrays.stream(bases).min().orElseThrow(), QueueDelay.ALLOWANCE_NANOS - marginNanos);
    }

    /** For a period in which nobody was rationed, or the window was as small as it gets. */
    void onBase(long slowNanos) {
        if (slowNanos > 0) {
            bases[oldest] = slowNanos;
            oldest = (oldest + 1) % BASE_PERIODS;
        }
    }

    /** The margin costs those who are rationed some of the capacity, so it is kept only for the sake of others. */
    void endPeriod(double lateShare, boolean sparesOthers) {
        long step = sparesOthers && lateShare > MOST_LATE ? MARGIN_RISE_NANOS : -MARGIN_FALL_NANOS;
        marginNanos = Math.clamp(marginNanos + step, 0, MOST_MARGIN_NANOS);
    }
}
