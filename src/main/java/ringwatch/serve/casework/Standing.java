package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.store.reference.FlagState;

/**
 * A transfer with all that bears on releasing or rejecting it, which lies on other shards.
 *
 * @param cases those of its own alerts, and then those that only cite it
 * @param flags of its two ends, and of the accounts on the way to a mule or round a ring. None unless it is waiting
 * @param objections none unless it is waiting
 */
public record Standing(
        TransferFile file, List<InCase> cases, List<Flags> flags, List<Objection> objections, ReadMark read) {
    /** Why a transfer should not be paid. */
    public enum Ground {
        CONFIRMED_FRAUD,
        OPEN_CASE,
        PAYEE_FLAGGED,
        PAYER_FLAGGED,
        STILL_CHECKING
    }

    /** One reason not to release it, the position of the event that gave rise to it, and the case that it comes from. */
    public record Objection(
            Ground ground,
            long position,
            String text,
            @Nullable String caseId) {}

    /**
     * A case that has the transfer.
     *
     * @param number of the transfer's own alert there, or else of the first that cites it
     */
    public record InCase(CaseStatus status, long number, boolean isOwn) {}

    /** An account's two flags, and when the mule flag was last cleared. */
    public record Flags(Name account, FlagState mule, FlagState exempt, long lastClearing) {}

    /**
     * Goes before an action in the log, so that the action is saved only while this still stands. Any case may come to cite the
     * transfer, and while its check runs, any may yet become its own.
     */
    public Event.Condition condition(Action.Verb verb) {
        var names = new ArrayList<>(List.of(Event.Condition.KEPT_TRANSFER));
        cases.forEach(inCase -> names.add(Name.of(inCase.status.id())));
        if (has(Ground.STILL_CHECKING)) {
            names.add(Event.Condition.ANY_CASE);
        }
        flags.forEach(each -> names.add(each.account));
        if (verb == Action.Verb.RELEASE) {
            names.add(Event.Condition.ANY_CONFIRMATION);
        }
        return new Event.Condition(read.position(), names, 1);
    }

    /** For each of its cases, the last thing but a note that was done to it, and the last note. */
    public List<History.Entry> lastCaseActions() {
        return cases.stream()
                .flatMap(inCase -> inCase.status.history().latest().stream())
                .toList();
    }

    private boolean has(Ground ground) {
        return objections.stream().anyMatch(objection -> objection.ground == ground);
    }
}
