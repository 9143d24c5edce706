package ringwatch.client;

import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Keeps transfers that are sent again from adding to the overload that turned them away. Each needs a token, and earns
 * more than that if it finds the cluster at ease, and less if not. So resends take what the cluster has to spare, and fall to a
 * trickle as soon as it slows down or refuses, which lets the new transfers through. The oldest goes first. Owned by a lane's thread.
 */
final class RetryBudget {
    static final int MOST_TOKENS = 512;
    static final int TOKENS_PER_SECOND = 100;

    /** An answer is prompt within this time, or within twice that of the quickest, for a cluster that is far away. */
    static final long PROMPT_NANOS = 80_000_000;

    /** The cluster is at ease if it is prompt, and has refused nothing for so long. Its shedding ends in half of that. */
    static final long UNREFUSED_NANOS = 1_000_000_000;

    private static final double EARNED_AT_EASE = 1.125;
    private static final double EARNED_UNDER_STRAIN = 0.625;

    /** A call whose pause is over. */
    interface Retry {
        long startNanos();

        /** Whether it is still wanted, and its time for retries has not passed. */
        boolean mayWait();

        /** It has a token. */
        void send();

        /** Its last answer stands. */
        void giveUp();
    }

    private final Queue<Retry> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.startNanos() - b.startNanos()));
    private double tokens = MOST_TOKENS;
    private long tickNanos;
    private long refusedNanos;
    private long quickestNanos = Long.MAX_VALUE / 2;
    private boolean isReleasing;

    RetryBudget(long nowNanos) {
        tickNanos = nowNanos;
        refusedNanos = nowNanos - UNREFUSED_NANOS;
    }

    void offer(Retry retry) {
        waiting.add(retry);
        release();
    }

    void onRefused() {
        refusedNanos = tickNanos;
    }

    /** A call needs no further attempt, and its last took so long. */
    void onGotThrough(boolean hadToken, long tookNanos) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
        if (hadToken) {
            boolean isPrompt = tookNanos <= Math.max(PROMPT_NANOS, 2 * quickestNanos);
            earn(isPrompt && tickNanos - refusedNanos >= UNREFUSED_NANOS ? EARNED_AT_EASE : EARNED_UNDER_STRAIN);
            release();
        }
    }

    void tick(long nowNanos) {
        earn(TOKENS_PER_SECOND * (nowNanos - tickNanos) / 1e9);
        tickNanos = nowNanos;
        release();
    }

    private void earn(double more) {
        tokens = Math.min(MOST_TOKENS, tokens + more);
    }

    /** A call may end while it is being sent, and so come back here. */
    private void release() {
        if (isReleasing) {
            return;
        }
        isReleasing = true;
        try {
            while (!waiting.isEmpty() && (tokens >= 1 || !waiting.element().mayWait())) {
                var next = waiting.remove();
                if (tokens >= 1) {
                    tokens--;
                    next.send();
                } else {
                    next.giveUp();
                }
            }
        } finally {
            isReleasing = false;
        }
    }
}
