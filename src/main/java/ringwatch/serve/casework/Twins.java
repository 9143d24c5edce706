package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Twin;
import ringwatch.serve.casework.Payments.Account;
import ringwatch.serve.casework.Payments.Detailed;

/** The payments that have carried a trace's money. The {@link Twin} of one moves no more money. */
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
        return new Twin(one.transfer, one.isImported).isOnePaymentWith(new Twin(other.transfer, other.isImported));
    }
}
