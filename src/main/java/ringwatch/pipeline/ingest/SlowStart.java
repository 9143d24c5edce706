package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import ringwatch.base.loop.Nanos;

/**
 * Holds back the head of a surge for a moment. A queue takes about 70 ms to show, and a flood that got in for that long would
 * time out, and others with it. So what goes far beyond the rate that this node has lately seen decided waits here, until answers
 * raise that rate, or a queue stands and the window judges it, or it has waited enough. Even then only a few hundred go in. Owned by the
 * front loop.
 */
final class SlowStart {
    private static final long MAX_HELD_NANOS = Nanos.millis(65);

    /** With a queue showing already, a transfer that went in now would most likely time out, so it waits for the verdict on that. */
    private static final long MAX_HELD_BEFORE_QUEUE_NANOS = Nanos.millis(110);

    private final Admission admission;
    private final Consumer<Submission> letIn;
    private final Consumer<Submission> refuse;

    /** They count as under way, so the hard bound on that holds here too. */
    private final ArrayDeque<Submission> held = new ArrayDeque<>();

    SlowStart(Admission admission, Consumer<Submission> letIn, Consumer<Submission> refuse) {
        this.admission = admission;
        this.letIn = letIn;
        this.refuse = refuse;
    }

    boolean isHolding() {
        return !held.isEmpty();
    }

    void offer(Submission submission) {
        if (!admission.isOverloaded() && (isHolding() || admission.isAhead()) && admission.isLarge(submission.sender)) {
            held.add(submission);
        } else if (admission.isRationing(submission.sender) && admission.isAhead()) {
            refuse.accept(submission); // It was admitted just before the queue showed.
        } else {
            letIn.accept(submission);
        }
    }

    void release(long nowNanos) {
        boolean hasQueue = admission.queueDelayNanos() >= Window.TARGET_NANOS / 2;
        long mostNanos = hasQueue ? MAX_HELD_BEFORE_QUEUE_NANOS : MAX_HELD_NANOS;
        while (isHolding()) {
            var next = held.element();
            if (admission.isOverloaded()) {
                (admission.isRationing(next.sender) ? refuse : letIn).accept(held.remove());
            } else if (!(hasQueue || admission.isAhead()) || nowNanos - next.arrivedNanos >= mostNanos) {
                boolean isFlood = admission.isFarAhead(nowNanos);
                if (isFlood) {
                    admission.onFlood();
                }
                (isFlood ? refuse : letIn).accept(held.remove());
            } else {
                return;
            }
        }
    }
}
