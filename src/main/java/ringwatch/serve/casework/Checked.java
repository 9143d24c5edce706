package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.pipeline.sink.OutcomeSink;

/**
 * Whose checks had ended when a query began, and so have all their alerts stored.
 *
 * @param through those of all transfers through this position had
 * @param isOwed tells the others apart
 * @param waitingUndoings outcomes that wait for a second approval, by their transfers' positions. No shard has those
 */
record Checked(long through, LongPredicate isOwed, Map<Long, OutcomeSink.Told> waitingUndoings) {
    Checked(long through, LongPredicate isOwed) {
        this(through, isOwed, Map.of());
    }

    /** On the front loop. */
    static Checked of(Ledger ledger) {
        long announced = ledger.announcedThrough();
        var owed = new LongOpenHashSet();
        ledger.owed().forEachThrough(announced, owed::add);
        return new Checked(ledger.checkedThrough(), position -> position > announced || owed.contains(position));
    }

    Checked atMost(long position) {
        return new Checked(Math.min(through, position), isOwed, waitingUndoings);
    }

    /** On the front loop, at the position that the query reads at. */
    Checked withWaitingUndoings(Ledger ledger) {
        var found = new HashMap<Long, OutcomeSink.Told>();
        ledger.approvals().waiting().forEach(request -> {
            if (request.change().event() instanceof Event.OutcomeTold(var outcome) && outcome.undoes()) {
                found.put(outcome.transferPosition(), new OutcomeSink.Told(request.position(), outcome));
            }
        });
        return new Checked(through, isOwed, found);
    }

    Optional<OutcomeSink.Told> waitingUndoingOf(TransferFile file) {
        return Optional.ofNullable(waitingUndoings.get(file.position()));
    }

    /** A timeout can have some of its alerts, and more to come. */
    boolean mayGainAlerts(TransferFile file) {
        var row = file.stored().row();
        return file.isBeingChecked(through) || (row != null && row.timedOut() && isOwed.test(file.position()));
    }
}
