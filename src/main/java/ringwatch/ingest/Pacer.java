package ringwatch.ingest;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import ringwatch.loop.Nanos;

/**
 * Lets the lines of large requests in only as fast as they are decided. They share one window, which grows while
 * answers are quick and shrinks well before they near the deadline. Requests take turns. Owned by the front loop.
 */
final class Pacer {
    private static final int MIN_WINDOW = 16;
    private static final int MAX_WINDOW = 2048;
    private static final int LINES_PER_TURN = 64;
    private static final int MAX_WAITING_PER_SENDER = 10 * Intake.MAX_EVENTS;
    private static final long QUICK_NANOS = Nanos.millis(45);
    private static final long SLOW_NANOS = Nanos.millis(70);

    /** After this long without an answer, the window says nothing about the cluster any more. */
    private static final long IDLE_NANOS = Nanos.seconds(1);

    private final ArrayDeque<Submission> waiting = new ArrayDeque<>();
    private int window = MIN_WINDOW;
    private int underWay;
    private int answered;
    private int quick;
    private int slow;
    private long answeredNanos;

    /** Returns false if the sender has too much waiting already. */
    boolean add(Submission submission, long nowNanos) {
        if (underWay == 0 && nowNanos - answeredNanos > IDLE_NANOS) {
            window = MIN_WINDOW;
        }
        int own = waiting.stream()
                .filter(other -> other.sender.equals(submission.sender))
                .mapToInt(Submission::waiting)
                .sum();
        return own < MAX_WAITING_PER_SENDER && waiting.add(submission);
    }

    boolean canLetIn() {
        return underWay < window && !waiting.isEmpty();
    }

    void letIn(BiConsumer<Submission, Integer> lines) {
        while (canLetIn()) {
            var next = waiting.remove();
            int count = Math.min(next.waiting(), Math.min(LINES_PER_TURN, window - underWay));
            underWay += count;
            lines.accept(next, count);
            if (next.waiting() > 0) {
                waiting.add(next);
            }
        }
    }

    void refuseAll(String cause) {
        waiting.forEach(submission -> submission.refuseRest(cause));
        waiting.clear();
    }

    /** Judges by shares of a whole window, since a few checks are long however light the load. */
    void onAnswered(long tookNanos, long nowNanos) {
        underWay--;
        answeredNanos = nowNanos;
        quick += tookNanos < QUICK_NANOS ? 1 : 0;
        slow += tookNanos > SLOW_NANOS ? 1 : 0;
        boolean tooSlow = slow > window / 16;
        if (++answered >= window || tooSlow) {
            int next = tooSlow ? window * 2 / 3 : quick > window * 9 / 10 ? window + window / 8 : window;
            window = Math.clamp(next, MIN_WINDOW, MAX_WINDOW);
            answered = 0;
            quick = 0;
            slow = 0;
        }
    }
}
