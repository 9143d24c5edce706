package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Stamps;

/** One request's transfers, and their outcomes as they come. Owned by the front loop, once it is handed over. */
final class Submission {
    final Sender sender;
    final List<Transfer> transfers;
    final long arrivedNanos;
    final CompletableFuture<List<Outcome>> result = new CompletableFuture<>();

    private final Outcome[] outcomes;

    /** For each line that lost its id before it reached the log, the line that took it. */
    private final Map<Integer, Integer> takers = new HashMap<>();

    /** Why a line got no stamp. No later line then asks for one, since its stamp would come before that of the line's resend. */
    Stamps.@Nullable Refusal unstamped;

    /** Whether its latest {@link Inquiry} had to claim any. The next then looks up its ids along with its names, to save a trip. */
    boolean bringsNewNames;

    /** It is not shed, since it has sat out a stall. */
    boolean isExcused;

    /** When it came to the {@link WaitingRoom}, and whether it has been there too long. */
    long queuedNanos;

    boolean isOverdue;

    /** Told how many admitted lines are answered without being let in. */
    IntConsumer onWithdrawn = _ -> {};

    /** No line before this one waits. */
    private int next;

    private int waiting;
    private int answered;
    private @Nullable EarlierLines earlierLines;

    Submission(Sender sender, List<Transfer> transfers, long arrivedNanos) {
        this.sender = sender;
        this.transfers = transfers;
        this.arrivedNanos = arrivedNanos;
        this.outcomes = new Outcome[transfers.size()];
        this.waiting = transfers.size();
    }

    /** How many lines are neither let in nor answered. */
    int waiting() {
        return waiting;
    }

    boolean hasBegun() {
        return waiting < outcomes.length;
    }

    int firstWaiting() {
        while (next < outcomes.length && !waits(next)) {
            next++;
        }
        return next;
    }

    boolean isPaced() {
        return transfers.size() > Intake.MAX_UNPACED;
    }

    Ticket letInNext(long nowNanos) {
        int line = firstWaiting();
        next++;
        waiting--;
        return new Ticket(this, line, transfers.get(line), isPaced() ? nowNanos : arrivedNanos, nowNanos);
    }

    /** All that wait, so that no later line is saved ahead of a refused one. */
    void refuseRest(String cause) {
        var refused = new Outcome.Refused(cause);
        for (int line = next; line < outcomes.length && waiting > 0; line++) {
            answerOutOfTurn(line, refused);
        }
    }

    /** Does nothing unless the line still waits. */
    void answerOutOfTurn(int line, Outcome outcome) {
        if (waits(line)) {
            waiting--;
            onWithdrawn.accept(1);
            answer(line, outcome);
        }
    }

    /** For a line that was let in. */
    void answer(int line, Outcome outcome) {
        outcomes[line] = outcome;
        if (++answered == outcomes.length) {
            takers.forEach(this::refuseUnlessSaved);
            result.complete(Arrays.asList(outcomes));
        }
    }

    /** The line's 409 then stands only if the earlier one is saved. */
    void losesIdTo(int line, int taker) {
        takers.put(line, taker);
    }

    private void refuseUnlessSaved(int line, int taker) {
        if (!(outcomes[taker] instanceof Outcome.Decided || outcomes[taker] instanceof Outcome.Undecided)) {
            outcomes[line] = new Outcome.Refused("An earlier line has its id, and may not have been saved");
        }
    }

    /** Whether the line has an answer by which it does not have its id. */
    boolean wasTurnedAway(int line) {
        return switch (outcomes[line]) {
            case Outcome.NameTaken _, Outcome.Refused _, Outcome.Conflict _, Outcome.PossibleDuplicate _ -> true;
            case null, default -> false;
        };
    }

    EarlierLines earlierLines() {
        if (earlierLines == null) {
            earlierLines = new EarlierLines(this);
        }
        return earlierLines;
    }

    private boolean waits(int line) {
        return line >= next && outcomes[line] == null;
    }
}
