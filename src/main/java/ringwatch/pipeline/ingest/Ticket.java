package ringwatch.pipeline.ingest;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.cluster.reads.Job;

/** One transfer that was let in, until its sender has an answer. Owned by the front loop. */
final class Ticket {
    final Submission submission;
    final int line;

    /** When its deadline began. For a large request's line that is when it can leave for the log. */
    long arrivedNanos;

    final long letInNanos;

    /** It had waited too long by then, so a timeout says nothing of the cluster. */
    final boolean wasOverdue;

    /** An {@link Inquiry} may find that it is stored under another id. */
    Transfer transfer;

    /**
     * How long a large request's line waited for its {@link Inquiry}. That wait is there at any load, so it does not count as latency:
     * the {@link Pacer} would take it for a queue.
     */
    long untimedNanos;

    /** The position through which other spellings of its id were looked for. */
    long lookedUpAt = Proposal.Transfers.NO_LOOK_UP;

    /** Where it was saved, or 0 until that is known. */
    long position;

    /** Its id as the log spelt it, if that can be another: a copy in another letter case may have come just before it. */
    @Nullable
    Name idInLog;

    /** How long saving took, from being let in. */
    long savingNanos;

    /** The position of the first transfer with its id, once that is known to be this one or its like. Else 0. */
    long firstPosition;

    /** Set once its id's shard is being asked. */
    @Nullable
    Job lookup;

    /** Why it got no stamp, and so is not saved. */
    Stamps.@Nullable Refusal unstamped;

    /** How many that could be in time were in flight with it when it was let in, if it could itself. */
    int company;

    boolean answered;

    Ticket(Submission submission, int line, Transfer transfer, long arrivedNanos, long letInNanos) {
        this.submission = submission;
        this.line = line;
        this.transfer = transfer;
        this.arrivedNanos = arrivedNanos;
        this.letInNanos = letInNanos;
        this.wasOverdue = submission.isOverdue;
    }

    void onIdentified(long nowNanos) {
        untimedNanos = submission.isPaced() ? nowNanos - letInNanos : 0;
        arrivedNanos += untimedNanos;
    }

    /** Notes a refusal of stamps, if there is one and the transfer needs a stamp. Returns whether it has met one, now or before. */
    boolean lacksStamp(Stamps.@Nullable Refusal refusal) {
        if (refusal != null && transfer.stamped()) {
            unstamped = refusal;
            submission.unstamped = refusal;
        }
        return unstamped != null;
    }
}
