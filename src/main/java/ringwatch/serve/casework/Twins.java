package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Payments.Account;
import ringwatch.serve.casework.Payments.Detailed;

/**
 * The payments that have carried a trace's money. One may be stored again in another id space, as a history's {@code T1} and as its
 * bank's {@code NAME:T1}, and that <i>twin</i> moves no more money. See journal/history-and-id-spaces.md.
 */
final class Twins {
    /** What twins have in common, but for their times. */
    record Likeness(int payer, int payee, long amountMinor, String endOfId) {
        static Likeness of(Transfer transfer, Account payer, Account payee) {
            var id = transfer.id().toString();
            return new Likeness(
                    payer.number, payee.number, transfer.amountMinor(), id.substring(id.lastIndexOf(':') + 1));
        }
    }

    private final Map<Likeness, List<Detailed>> byLikeness = new HashMap<>();

    void add(Detailed payment) {
        byLikeness.computeIfAbsent(payment.likeness, _ -> new ArrayList<>(1)).add(payment);
    }

    boolean haveTwinOf(Detailed payment) {
        var alike = byLikeness.get(payment.likeness);
        return alike != null && alike.stream().anyMatch(other -> areTwins(payment, other));
    }

    private static boolean areTwins(Detailed one, Detailed other) {
        return (one.isImported || other.isImported)
                && (isBanksCopy(one.transfer, other.transfer) || isBanksCopy(other.transfer, one.transfer));
    }

    private static boolean isBanksCopy(Transfer banks, Transfer hubs) {
        return Subject.inHubsSpace(banks.id()).filter(hubs.id()::equals).isPresent()
                && (banks.stamped()
                        || hubs.stamped()
                        || banks.timeMicros() == hubs.timeMicros()
                        || banks.givenMicros() == hubs.givenMicros());
    }
}
