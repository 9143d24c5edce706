package ringwatch.pipeline.check.mule.filter;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/** As much of a transfer as makes a step. */
public record Leg(Name id, Name payer, Name payee, long position) {
    public static Leg of(Transfer transfer, long position) {
        return new Leg(transfer.id(), transfer.payer(), transfer.payee(), position);
    }

    /** The far end, or null if the account only shares its key with an end. */
    public @Nullable Name otherThan(Name account) {
        if (payer.equals(account)) {
            return payee;
        }
        return payee.equals(account) ? payer : null;
    }
}
