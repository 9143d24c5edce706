package ringwatch.ingest;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import ringwatch.loop.Nanos;

/**
 * Lets the lines of large requests in only as fast as they are decided. They share one window, which starts small and is
 * steered to stay well inside the deadline. Requests take turns. Owned by the front loop.
 */
final class Pacer {
    private static final int FLOOR = 16;
    private static final int MAX_WINDOW = 2048;
    private static final long PATIENCE_NANOS = Nanos.seconds(5);
    private static final int LINES_PER_TURN = 64;
    private static final int MAX_WAITING_PER_SENDER = 10 * Intake.MAX_EVENTS;

    /** Waiting lines lose nothing, so past this the window shrinks however slow the machines usually are. */
    private static final double MAX_TAIL_MILLIS = 95;

    /** After this many periods without an answer, the window says nothing about the cluster any more. */
    private static final int IDLE_PERIODS = 10;

    private final ArrayDeque<Submission> waiting = new ArrayDeque<>();
    private final Steering steering = new Steering(FLOOR);
    private int underWay;
    private int idlePeriods;
    private long headroomNanos;
    private boolean isStopping;
    private long periodStartNanos;

    Pacer(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** Returns false if the sender has too much waiting already. */
    boolean add(Submission submission) {
        int own = waiting.stream()
                .filter(other -> other.sender.equals(submission.sender))
                .mapToInt(Submission::waiting)
                .sum();
        return own < MAX_WAITING_PER_SENDER && waiting.add(submission);
    }

    boolean canLetIn() {
        return underWay < window() && !waiting.isEmpty();
    }

    void letIn(long nowNanos, BiConsumer<Submission, Integer> lines) {
        headroomNanos = nowNanos;
        while (canLetIn()) {
            var next = waiting.remove();
            int count = Math.min(next.waiting(), Math.min(LINES_PER_TURN, window() - underWay));
            underWay += count;
            lines.accept(next, count);
            if (next.waiting() > 0) {
                waiting.add(next);
            }
        }
    }

    /** Lines that wait lose nothing by sitting out a short spell in which the cluster takes nothing. */
    void onNoHeadroom(String cause, long nowNanos) {
        if (isStopping || nowNanos - headroomNanos > PATIENCE_NANOS) {
            waiting.forEach(submission -> submission.refuseRest(cause));
            waiting.clear();
        }
    }

    void onStopping() {
        isStopping = true;
    }

    void onAnswered(long tookNanos) {
        steering.onAnswered(tookNanos, waiting.isEmpty() ? 0 : window());
        underWay--;
    }

    void onLogTrip(long usualNanos) {
        steering.usual().onLogTrip(usualNanos);
    }

    void tick(long nowNanos) {
        if (nowNanos - periodStartNanos < Steering.PERIOD_NANOS) {
            return;
        }
        int before = window();
        // At its floor the window makes no queue, so answers then show what is usual.
        var period = steering.endPeriod(before > FLOOR);
        idlePeriods = period.isEmpty() ? Math.min(idlePeriods + 1, IDLE_PERIODS) : 0;
        double most =
                period.tailMillis() > MAX_TAIL_MILLIS ? before * MAX_TAIL_MILLIS / period.tailMillis() : MAX_WINDOW;
        steering.keepWithin(FLOOR, idlePeriods == IDLE_PERIODS ? FLOOR : most);
        periodStartNanos = nowNanos;
    }

    private int window() {
        return (int) Math.min(steering.window(), MAX_WINDOW);
    }
}
