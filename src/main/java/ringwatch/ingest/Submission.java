package ringwatch.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.model.Transfer;

/** One request's transfers, and their outcomes as they come. Owned by the front loop, once it is handed over. */
final class Submission {
    final String sender;
    final long arrivedNanos;
    final CompletableFuture<List<Outcome>> result = new CompletableFuture<>();

    private final List<Transfer> transfers;
    private final Outcome[] outcomes;
    private long waitedNanos;
    private int letIn;
    private int answered;

    Submission(String sender, List<Transfer> transfers, long arrivedNanos) {
        this.sender = sender;
        this.transfers = transfers;
        this.arrivedNanos = arrivedNanos;
        this.outcomes = new Outcome[transfers.size()];
    }

    /** How many lines are neither let in nor refused. */
    int waiting() {
        return transfers.size() - letIn;
    }

    boolean isPaced() {
        return transfers.size() > Intake.MAX_UNPACED;
    }

    void onWaiting(long nowNanos) {
        waitedNanos -= nowNanos;
    }

    void onWaited(long nowNanos) {
        waitedNanos += nowNanos;
    }

    /** How long it waited for room, once that wait is over. */
    long waitedNanos() {
        return waitedNanos;
    }

    Ticket letInNext(long nowNanos) {
        int line = letIn++;
        return new Ticket(this, line, transfers.get(line), isPaced() ? nowNanos : arrivedNanos);
    }

    /** All that wait, so that no later line is saved ahead of a refused one. */
    void refuseRest(String cause) {
        var refused = new Outcome.Refused(cause);
        while (waiting() > 0) {
            answer(letIn++, refused);
        }
    }

    void answer(int line, Outcome outcome) {
        outcomes[line] = outcome;
        if (++answered == outcomes.length) {
            result.complete(Arrays.asList(outcomes));
        }
    }
}
