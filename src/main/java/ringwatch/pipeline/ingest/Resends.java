package ringwatch.pipeline.ingest;

import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Job;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.TransferLookup;

/** Says what a transfer gets whose id is taken. Only a resend gets the first one's row. Owned by the front loop. */
public final class Resends {
    private final TransferLookup lookup;

    Resends(TransferLookup lookup) {
        this.lookup = lookup;
    }

    Match match(Transfer again, StoredTransfer first) {
        if (!(first.payment() instanceof Event.Live(var saved))) {
            return Match.OTHER;
        }
        if (lookup.predatesFingerprints(first)) {
            // No message's id was kept then, so to ask for it would refuse each true resend.
            return EarlierTransfers.match(again, saved).unlessTimesDiffer(again, saved);
        }
        // In format 3 only JSON had no key. That is no doubt about a key, but its time may have been read otherwise.
        boolean isEarlier = lookup.predates(4, first) && !again.print().hasKey();
        return (isEarlier ? EarlierTransfers.match(again, saved) : again.match(saved)).unlessDoubtful(again, saved);
    }

    void answer(EarlierReadings readings, StoredTransfer first, Job job, Consumer<Outcome> then) {
        var before4 = readings.beforeFormat4().stream().filter(_ -> lookup.predates(4, first));
        var later = readings.later().stream()
                .filter(_ -> lookup.predates(6, first) || first.position() < readings.namedAt());
        var before7 = readings.beforeFormat7().stream().filter(_ -> lookup.predates(7, first));
        var asThen = Stream.of(before4, later, before7)
                .flatMap(some -> some)
                .filter(again -> match(again, first) != Match.OTHER)
                .findFirst();
        asThen.ifPresentOrElse(
                again -> answer(again, first, job, then), () -> then.accept(outcome(Match.OTHER, first)));
    }

    void answer(Transfer again, StoredTransfer first, Job job, Consumer<Outcome> then) {
        var match = match(again, first);
        if (presumesApproval(match, first)) {
            lookup.payees()
                    .isInDoubt(again, job, inDoubt -> then.accept(outcome(inDoubt ? Match.UNSURE : match, first)));
        } else {
            then.accept(outcome(match, first));
        }
    }

    /** Then the payee must be looked up: on a presumption, no money may go to an account that has been flagged since. */
    private static boolean presumesApproval(Match match, StoredTransfer first) {
        var row = first.row();
        return match == Match.PRESUMED && row != null && row.decision() == Decision.APPROVE;
    }

    public static Outcome outcome(Match match, StoredTransfer first) {
        var row = first.row();
        return switch (match) {
            case OTHER -> new Outcome.Conflict(first.payment() instanceof Event.History);
            case UNSURE -> new Outcome.PossibleDuplicate();
            case SAME, PRESUMED ->
                row == null ? new Outcome.Undecided(first.position()) : new Outcome.Decided(row, true);
        };
    }
}
