package ringwatch.pipeline.check;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;

/** One transfer's checks on this node. The front loop makes it, and a check loop fills in the rest. */
final class CheckRun {
    final Subject subject;
    final Job job;

    /** The job of its searches, which is another one after a head start. */
    final Job searches;

    /** The node that gets the verdict. Only the front loop uses it. */
    int asker;

    /** On this node's clock. It is set before the run is given to a loop as in time. */
    long deadlineNanos;

    /** Until it begins. */
    @Nullable
    EarlyRun early;

    /** Both are set before {@link #hasBegun}. */
    @Nullable
    Judgement judgement;

    long begunNanos;
    volatile boolean hasBegun;
    volatile @Nullable Verdict verdict;

    /** It reads as of the log's entry at this index. {@code onFailure} is called from any thread. */
    CheckRun(Subject subject, long index, int asker, Consumer<CheckRun> onFailure) {
        this.subject = subject;
        this.asker = asker;
        this.job = Job.expendable(index, FailureLog.Work.CHECK, () -> onFailure.accept(this));
        this.searches = job;
    }

    /** One that goes on from its head starts. */
    CheckRun(Subject subject, long index, int asker, EarlyRun early) {
        this.subject = subject;
        this.asker = asker;
        this.early = early;
        this.job = early.job.asOf(index);
        this.searches = early.job;
    }

    void dueBy(long nanos) {
        deadlineNanos = nanos;
        job.dueBy(nanos);
    }

    /** On the check loop. The job still refers to the early run, which would hold its recent legs for as long as the check is owed. */
    void dropHeadStarts() {
        if (early != null) {
            early.starts.clear();
            early = null;
        }
    }

    /** For one that has begun and not ended. */
    Job.Delay mainDelay(long nowNanos) {
        return Job.lastToStep(searches, job).mainDelay(nowNanos, nowNanos - begunNanos);
    }
}
