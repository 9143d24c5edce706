package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.LongPredicate;
import ringwatch.cluster.ledger.Ledger;

/**
 * Whose checks had ended when a query began, and so have all their alerts stored.
 *
 * @param through those of all transfers through this position had
 * @param isOwed tells the others apart
 */
record Checked(long through, LongPredicate isOwed) {
    /** On the front loop. */
    static Checked of(Ledger ledger) {
        long announced = ledger.announcedThrough();
        var owed = new LongOpenHashSet();
        ledger.owed().forEachThrough(announced, owed::add);
        return new Checked(ledger.checkedThrough(), position -> position > announced || owed.contains(position));
    }

    Checked atMost(long position) {
        return new Checked(Math.min(through, position), isOwed);
    }

    /** A timeout can have some of its alerts, and more to come. */
    boolean mayGainAlerts(TransferFile file) {
        var row = file.stored().row();
        return file.isBeingChecked(through) || (row != null && row.timedOut() && isOwed.test(file.position()));
    }
}
