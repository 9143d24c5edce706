package ringwatch.pipeline.ingest;

import java.util.function.Consumer;
import ringwatch.base.model.Match;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.TransferLookup;

/**
 * Answers the waiting lines of a large request that are decided already, as when it is sent again. Asking about every line
 * would double the cost of a new request, so it samples, and asks about whole stretches only where a sample was decided.
 * Owned by the front loop.
 */
final class Lookahead {
    /** It samples one line in so many, and asks about at most so many at once. */
    private static final int STRETCH = 100;

    private final Submission submission;
    private final TransferLookup lookup;
    private final Resends resends;
    private final Job job = new Job(0);
    private int unanswered;

    private Lookahead(Submission submission, TransferLookup lookup) {
        this.submission = submission;
        this.lookup = lookup;
        this.resends = new Resends(lookup);
    }

    static void begin(Submission submission, TransferLookup lookup) {
        var lookahead = new Lookahead(submission, lookup);
        var _ = submission.result.thenRun(lookahead.job::callOff);
        lookahead.sample(0);
    }

    /** Lines are let in in order, so the first of a stretch is the likeliest to be decided. */
    private void sample(int from) {
        int first = Math.max(from, submission.firstWaiting());
        int end = Math.min(first + STRETCH, submission.transfers.size());
        if (first < end) {
            ask(first, isDecided -> {
                if (isDecided && first + 1 < end) {
                    askAll(first + 1, end);
                } else {
                    sample(end);
                }
            });
        }
    }

    private void askAll(int from, int end) {
        unanswered = end - from;
        for (int line = from; line < end; line++) {
            ask(line, _ -> {
                if (--unanswered == 0) {
                    sample(end);
                }
            });
        }
    }

    private void ask(int line, Consumer<Boolean> then) {
        var transfer = submission.transfers.get(line);
        lookup.find(transfer.id(), Question.Lane.QUERY, job, found -> {
            var row = found.filter(first -> Inquiry.wouldFind(transfer, first))
                    .filter(first -> resends.match(transfer, first) == Match.SAME)
                    .map(StoredTransfer::row);
            row.ifPresent(decided -> submission.answerOutOfTurn(line, new Outcome.Decided(decided, true)));
            then.accept(row.isPresent());
        });
    }
}
