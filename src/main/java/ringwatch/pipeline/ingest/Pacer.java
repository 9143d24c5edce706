package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;

/**
 * Lets the lines of large requests in only as fast as they are decided. They share one {@link Window}, in which the senders
 * take turns. Owned by the front loop.
 */
final class Pacer {
    /** A request is refused if the lines ahead of it would take longer. */
    private static final long MAX_WAIT_NANOS = Nanos.seconds(2);

    /** Lines that wait sit out a spell of this length in which the cluster takes nothing. */
    private static final long PATIENCE_NANOS = Nanos.seconds(5);

    private static final int FLOOR = 16;
    private static final int CEILING = 2048;
    private static final int LINES_PER_TURN = 64;

    /** Waiting costs a line nothing, so the window also shrinks whenever slow answers take this long. */
    private static final long SLOW_NANOS = Nanos.millis(95);

    private static final double SLOW_CUT = 0.8;

    /** An unused window halves in a second, since it says less and less about the cluster. */
    private static final double IDLE_DECAY = 0.966;

    private static final double FIRST_LINES_PER_SECOND = 5000;
    private static final long RATE_MEMORY_NANOS = Nanos.seconds(1);

    private final Admission admission;
    private final SequencedMap<String, ArrayDeque<Submission>> waiting = new LinkedHashMap<>();
    private final Window window = new Window(FLOOR, CEILING);
    private double linesPerNano = FIRST_LINES_PER_SECOND / Nanos.seconds(1);
    private int underWay;
    private int answers;
    private boolean wasFull;
    private boolean isStopping;
    private long headroomNanos;
    private long periodStartNanos;

    Pacer(Admission admission, long nowNanos) {
        this.admission = admission;
        periodStartNanos = nowNanos;
    }

    /** Ahead of a request wait its sender's earlier lines, and as many of each other sender, who take turns with those. */
    boolean add(Submission submission) {
        var own = waiting.computeIfAbsent(submission.sender.name, _ -> new ArrayDeque<>());
        long ownLines = lines(own);
        long ahead = waiting.values().stream()
                .mapToLong(requests -> Math.min(ownLines, lines(requests)))
                .sum();
        return (double) ahead <= linesPerNano * MAX_WAIT_NANOS && own.add(submission);
    }

    boolean canLetIn() {
        return underWay < window.size() && !waiting.isEmpty();
    }

    void letIn(long nowNanos, ObjIntConsumer<Submission> lines) {
        headroomNanos = nowNanos;
        for (int passes = 0; canLetIn() && passes < waiting.size(); ) {
            var turn = waiting.pollFirstEntry();
            var requests = turn.getValue();
            var next = requests.element();
            int count = Math.min(next.waiting(), Math.min(LINES_PER_TURN, window.size() - underWay));
            if (count > 0 && !admission.hasRoomFor(next.sender, 1)) {
                passes++;
            } else if (count > 0) {
                underWay += count;
                admission.onOffered(next.sender, count);
                admission.onAdmitted(next.sender, count);
                lines.accept(next, count);
            }
            if (next.waiting() == 0) {
                requests.remove();
            }
            if (!requests.isEmpty()) {
                waiting.put(turn.getKey(), requests);
            }
        }
        wasFull |= underWay >= window.size();
    }

    void onNoHeadroom(String cause, long nowNanos) {
        if (isStopping || nowNanos - headroomNanos > PATIENCE_NANOS) {
            waiting.values().forEach(requests -> requests.forEach(submission -> submission.refuseRest(cause)));
            waiting.clear();
        }
    }

    void onStopping() {
        isStopping = true;
    }

    void onAnswered() {
        underWay--;
        answers++;
    }

    /** {@code backlog} says why a request's sender must be refused, if so. */
    void tick(long nowNanos, Function<Submission, @Nullable String> backlog) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < Admission.PERIOD_NANOS) {
            return;
        }
        refuse(backlog);
        if (admission.slowAnswerNanos() > SLOW_NANOS) {
            window.resize(SLOW_CUT * window.size());
        } else if (underWay + answers == 0) {
            window.resize(IDLE_DECAY * window.size());
        } else {
            window.steer(admission.queueDelayNanos(), wasFull && answers > 0);
        }
        if (!waiting.isEmpty()) {
            double weight = Math.min(1, (double) elapsedNanos / RATE_MEMORY_NANOS);
            linesPerNano += weight * ((double) answers / (double) elapsedNanos - linesPerNano);
        }
        periodStartNanos = nowNanos;
        answers = 0;
        wasFull = false;
    }

    /** Refuses what waits of each request for which there is a cause. */
    void refuse(Function<Submission, @Nullable String> cause) {
        for (var requests : waiting.values()) {
            requests.forEach(
                    submission -> Optional.ofNullable(cause.apply(submission)).ifPresent(submission::refuseRest));
        }
    }

    private static long lines(ArrayDeque<Submission> requests) {
        return requests.stream().mapToLong(Submission::waiting).sum();
    }
}
