package ringwatch.pipeline.ingest;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Job;

/** One transfer that was let in, until its sender has an answer. Owned by the front loop. */
final class Ticket {
    final Submission submission;
    final int line;
    final Transfer transfer;
    final long arrivedNanos;

    /** Where it was saved, or 0 until that is known. */
    long position;

    /** The position of the first transfer with its id, once that is known to be this one or its like. Else 0. */
    long firstPosition;

    /** Set once its id's shard is being asked. */
    @Nullable
    Job lookup;

    boolean answered;

    Ticket(Submission submission, int line, Transfer transfer, long arrivedNanos) {
        this.submission = submission;
        this.line = line;
        this.transfer = transfer;
        this.arrivedNanos = arrivedNanos;
    }
}
