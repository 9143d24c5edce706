package ringwatch.pipeline.ingest;

import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;

/**
 * Lets the lines of large requests in only as fast as they are decided. The senders take turns in the room that other requests
 * leave. Owned by the front loop.
 */
final class Pacer {
    /** A request is refused if the lines ahead of it would take longer. */
    private static final long MAX_WAIT_NANOS = Nanos.seconds(2);

    /** Lines that wait sit out a spell of this length in which the cluster takes nothing. */
    private static final long PATIENCE_NANOS = Nanos.seconds(5);

    private static final int LINES_PER_TURN = 64;

    private static final double FIRST_LINES_PER_SECOND = 5000;

    private final Admission admission;
    private final FairQueue waiting = new FairQueue();
    private double linesPerNano = FIRST_LINES_PER_SECOND / Nanos.seconds(1);
    private int answers;
    private boolean isStopping;
    private long headroomNanos;
    private long periodStartNanos;

    Pacer(Admission admission, long nowNanos) {
        this.admission = admission;
        periodStartNanos = nowNanos;
    }

    /** Ahead of a request wait its sender's earlier lines, and as many of each other sender, who take turns with those. */
    boolean add(Submission submission) {
        long own = waiting.linesOf(submission.sender);
        long ahead = waiting.lines().map(lines -> Math.min(own, lines)).sum();
        boolean fits = (double) ahead <= linesPerNano * (double) admission.deadline.stretch(MAX_WAIT_NANOS);
        if (fits) {
            waiting.add(submission);
        }
        return fits;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void letIn(long nowNanos, ObjIntConsumer<Submission> lines) {
        headroomNanos = nowNanos;
        Predicate<Submission> hasRoom = request -> admission.limiter.roomForBulk(request.sender) > 0;
        for (var next = waiting.next(hasRoom); next != null; next = waiting.next(hasRoom)) {
            int count = Math.min(next.waiting(), Math.min(LINES_PER_TURN, admission.limiter.roomForBulk(next.sender)));
            waiting.serve(next, count);
            next.sender.distinct.addAndGet(count);
            admission.onAdmitted(next.sender, count);
            admission.inFlight.add(next, count);
            lines.accept(next, count);
        }
    }

    void onNoHeadroom(String cause, long nowNanos) {
        if (isStopping || nowNanos - headroomNanos > admission.deadline.stretch(PATIENCE_NANOS)) {
            refuse(_ -> cause);
        }
    }

    void onStopping() {
        isStopping = true;
    }

    void onAnswered() {
        answers++;
    }

    /** {@code backlog} says why a request's sender must be refused, if so. */
    void tick(long nowNanos, Function<Submission, @Nullable String> backlog) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < Admission.PERIOD_NANOS) {
            return;
        }
        refuse(backlog);
        if (!waiting.isEmpty()) {
            double weight = Math.min(1, (double) elapsedNanos / ClusterLoad.MEMORY_NANOS);
            linesPerNano += weight * ((double) answers / (double) elapsedNanos - linesPerNano);
        }
        periodStartNanos = nowNanos;
        answers = 0;
    }

    /** Refuses what waits of each request for which there is a cause. */
    void refuse(Function<Submission, @Nullable String> causeOf) {
        waiting.refuse(causeOf);
    }
}
