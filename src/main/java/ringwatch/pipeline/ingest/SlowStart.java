package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import ringwatch.base.loop.Nanos;

/**
 * Holds back the head of a surge for a moment. A queue takes a period or two to show, and a flood that got in for that long would
 * time out, and others with it. So a large sender's requests wait here while the node is {@linkplain Admission#isFull full}. Each
 * answer makes room for more than itself, so a jump that the cluster can carry gets through. Owned by the front loop.
 */
final class SlowStart {
    /** After this wait a transfer can still be in time. */
    private static final long MOST_FOR_ANSWERS_NANOS = Nanos.millis(60);

    /** One that would time out anyway waits until the reports of all nodes show whether there is a surge. */
    private static final long MOST_FOR_REPORTS_NANOS = 3 * Admission.PERIOD_NANOS;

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

    void offer(Submission submission, long nowNanos) {
        if (admission.isFilledByJump(nowNanos) && admission.isLarge(submission.sender)) {
            held.add(submission);
        } else {
            pass(submission);
        }
    }

    void release(long nowNanos) {
        while (isHolding()) {
            if (admission.isFilledByJump(nowNanos)) {
                long mostNanos = admission.cannotFollow(nowNanos) ? MOST_FOR_REPORTS_NANOS : MOST_FOR_ANSWERS_NANOS;
                if (nowNanos - held.element().arrivedNanos < mostNanos && !admission.isRationing()) {
                    return;
                }
            }
            pass(held.remove());
        }
    }

    /** What was admitted before the rationing began has not been held to the window. */
    private void pass(Submission submission) {
        (admission.isFull() && admission.isRationing(submission.sender) ? refuse : letIn).accept(submission);
    }
}
