package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;

/** One transfer's head starts, until its notice makes them part of a {@link CheckRun}. */
final class EarlyRun {
    /** The transfer as if it were at the base. */
    final Subject atBase;

    final CheckLoop loop;

    /** For the first round. */
    final Job unsavedJob;

    /** For the rest, so that the wait for the position is not taken for a slow answer. */
    final Job job;

    /** For each check in turn. The check loop owns it. */
    final List<@Nullable HeadStart> starts = new ArrayList<>();

    /** What the check loop has spent on beginning them. */
    long spentNanos;

    /** The front loop owns and runs it. A head start that fails before its notice is just not taken. */
    Runnable onFailure = () -> {};

    EarlyRun(Subject atBase, CheckLoop loop, long index, Loop front) {
        this.atBase = atBase;
        this.loop = loop;
        this.unsavedJob = Job.expendable(index, FailureLog.Work.CHECK, () -> front.execute(() -> onFailure.run()));
        this.job = unsavedJob.asOf(index);
    }
}
