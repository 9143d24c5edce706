package ringwatch.tools.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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

    private long charges;

    /** For the position of each outcome, what the outcomes through it say: undone, paid, or with none that stands, nothing. */
    private @Nullable TreeMap<Long, Optional<Boolean>> outcomes;

    private boolean wasRejectedByABank;
    private boolean wasSettled;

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
        int sign = outcome.kind() == PaymentOutcome.Kind.RETURN_REJECTED ? -1 : 1;
        returned += sign * outcome.amountMinor();
        charges += sign * outcome.keptMinor();
        wasRejectedByABank |= outcome.kind() == PaymentOutcome.Kind.REJECTED;
        wasSettled |= outcome.kind() == PaymentOutcome.Kind.SETTLED;
        if (outcomes == null) {
            outcomes = new TreeMap<>();
        }
        boolean isUndone = wasRejectedByABank || returned == amount || (returned > 0 && returned + charges == amount);
        outcomes.put(at, isUndone || wasSettled || returned > 0 ? Optional.of(isUndone) : Optional.empty());
    }

    boolean isUndoneBefore(long judged, boolean settlementsStand) {
        var last = outcomes == null ? null : outcomes.lowerEntry(judged);
        var told = last == null ? Optional.<Boolean>empty() : last.getValue();
        return told.orElse(false) || (rejectedHereAt < judged && (told.isEmpty() || !settlementsStand));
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
