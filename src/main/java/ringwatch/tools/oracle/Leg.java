package ringwatch.tools.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Twin;

/** A saved transfer. There is one object for each, so legs compare by identity. */
final class Leg implements Step {
    final Name id;
    final long position;
    /** The legs through this position do not count for this one. */
    private final long forgottenThrough;

    final Account payer;
    final Account payee;
    final long amount;
    final long time;
    final Twin twin;

    /** Only a transfer's first release or rejection counts. */
    private boolean resolved;

    private long returned;

    private long rejectedHereAt = Long.MAX_VALUE;

    /** For the position of each outcome, whether the outcomes through it undo the transfer. */
    private @Nullable TreeMap<Long, Boolean> outcomes;

    private boolean wasRejectedByABank;

    Leg(Twin twin, long position, long forgottenThrough, Account payer, Account payee) {
        this.twin = twin;
        this.id = twin.transfer().id();
        this.position = position;
        this.forgottenThrough = forgottenThrough;
        this.payer = payer;
        this.payee = payee;
        this.amount = twin.transfer().amountMinor();
        this.time = twin.transfer().timeMicros();
    }

    void resolve(long at, boolean rejected) {
        rejectedHereAt = !resolved && rejected ? at : rejectedHereAt;
        resolved = true;
    }

    /** It adds the returns up itself, and does not take the event's word that it undoes the transfer. */
    void conclude(long at, PaymentOutcome outcome) {
        returned +=
                outcome.kind() == PaymentOutcome.Kind.RETURN_REJECTED ? -outcome.amountMinor() : outcome.amountMinor();
        wasRejectedByABank |= outcome.kind() == PaymentOutcome.Kind.REJECTED;
        if (outcomes == null) {
            outcomes = new TreeMap<>();
        }
        outcomes.put(at, wasRejectedByABank || returned >= amount);
    }

    boolean isUndoneBefore(long judged, boolean settlementsStand) {
        var told = outcomes == null ? null : outcomes.lowerEntry(judged);
        return (told != null && told.getValue()) || (rejectedHereAt < judged && (told == null || !settlementsStand));
    }

    boolean sees(Leg other) {
        return other.position > forgottenThrough && other.position <= position;
    }

    boolean follows(Leg previous) {
        return payer.equals(previous.payee)
                && time > previous.time
                && 4 * previous.amount <= 5 * amount
                && amount <= previous.amount;
    }

    /** Whether each leg follows the one before, no account pays twice, and all lie within the window. */
    static boolean runOn(List<Leg> legs, long windowMicros) {
        var payers = new HashSet<Account>();
        for (int i = 0; i < legs.size(); i++) {
            if (!payers.add(legs.get(i).payer) || (i > 0 && !legs.get(i).follows(legs.get(i - 1)))) {
                return false;
            }
        }
        return legs.getLast().time - legs.getFirst().time <= windowMicros;
    }
}
