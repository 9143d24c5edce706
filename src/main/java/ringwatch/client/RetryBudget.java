package ringwatch.client;

import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Keeps transfers that are sent again from adding to the overload that turned them away. Each needs a token, and gives it back
 * if it gets through. So resends that succeed go as fast as they are answered, and those that fail are held to a tenth of the
 * new transfers, and a trickle. The oldest goes first. Owned by a lane's thread.
 */
final class RetryBudget {
    static final int MOST_TOKENS = 512;
    static final int TOKENS_PER_SECOND = 500;
    private static final double TOKENS_PER_NEW_CALL = 0.1;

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
    private boolean isReleasing;

    RetryBudget(long nowNanos) {
        tickNanos = nowNanos;
    }

    void offer(Retry retry) {
        waiting.add(retry);
        release();
    }

    void onNewCall() {
        earn(TOKENS_PER_NEW_CALL);
    }

    /** A call that had a token needs no further attempt. */
    void onGotThrough() {
        earn(1);
        release();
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
