package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongPredicate;
import ringwatch.cluster.ledger.Ledger;

/**
 * Whose checks had ended when a query began, and so have all their alerts stored.
 *
 * @param through those of all transfers through this position had
 * @param isOwed tells the others apart
 */
record Checked(long through, LongPredicate isOwed, Requests requests) {
    /** On the front loop. */
    static Checked of(Ledger ledger) {
        long announced = ledger.announcedThrough();
        var owed = new LongOpenHashSet();
        ledger.owed().forEachThrough(announced, owed::add);
        return new Checked(
                ledger.checkedThrough(),
                position -> position > announced || owed.contains(position),
                Requests.of(List.of(), ledger.format()));
    }

    /** For someone who was shown the later ones as still being checked. */
    Checked atMost(long position) {
        return new Checked(Math.min(through, position), isOwed.or(each -> each > position), requests);
    }

    /** On the front loop, at the position that the query reads at. */
    Checked withRequests(Ledger ledger) {
        return new Checked(through, isOwed, Requests.of(ledger));
    }

    /** A timeout can have some of its alerts, and more to come. */
    boolean mayGainAlerts(TransferFile file) {
        var row = file.stored().row();
        return file.isBeingChecked(through) || (row != null && row.timedOut() && isOwed.test(file.position()));
    }
}
