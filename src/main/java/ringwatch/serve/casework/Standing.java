package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/**
 * A transfer with all that bears on releasing or rejecting it, which lies on other shards.
 *
 * @param cases the history of the case of each of its alerts, in their order
 * @param objections none unless it is waiting
 * @param readAt a position through which all of this is up to date
 */
public record Standing(TransferFile file, List<History> cases, List<Objection> objections, long readAt) {
    /** Why a transfer should not be paid. */
    public enum Ground {
        CONFIRMED_FRAUD,
        PAYEE_FLAGGED,
        PAYER_FLAGGED,
        STILL_CHECKING
    }

    /** One reason not to release it, and the position of the event that gave rise to it. */
    public record Objection(Ground ground, long position, String text) {}

    /**
     * Goes before an action in the log, so that the action is saved only while this still stands. Any case may cite the
     * transfer, and while its check runs, any may yet become its own.
     */
    public Event.Condition condition(Action.Verb verb) {
        var names = new ArrayList<>(List.of(Event.Condition.KEPT_TRANSFER));
        file.findings().forEach(finding -> names.add(Name.of(finding.caseId())));
        if (has(Ground.STILL_CHECKING)) {
            names.add(Event.Condition.ANY_CASE);
        }
        if (verb == Action.Verb.RELEASE) {
            names.addAll(List.of(file.transfer().payee(), file.transfer().payer(), Event.Condition.ANY_CONFIRMATION));
        }
        return new Event.Condition(readAt, names, 1);
    }

    /** For each of its cases, the last thing but a note that was done to it. */
    public List<History.Entry> lastCaseActions() {
        return cases.stream()
                .flatMap(history -> history.entries().reversed().stream()
                        .filter(entry -> entry.counts() && entry.action().verb() != Action.Verb.NOTE)
                        .limit(1))
                .distinct()
                .toList();
    }

    private boolean has(Ground ground) {
        return objections.stream().anyMatch(objection -> objection.ground == ground);
    }
}
