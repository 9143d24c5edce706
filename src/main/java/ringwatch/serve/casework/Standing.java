package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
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
        STILL_CHECKING,
        UNDONE
    }

    /**
     * One reason not to release it, and the case that it comes from.
     *
     * @param position tells it from an earlier one with its text, which has ended. It does not order different objections: alerts have no positions
     */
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
    public record Flags(Name account, FlagState mule, FlagState exempt, long lastClearing) {
        String muleChange() {
            return account + (mule.set() ? " has been flagged as a mule since" : " has lost its mule flag since");
        }

        String exemptChange() {
            return account + (exempt.set() ? " has been exempted since" : " has lost its exemption since");
        }
    }

    /** Those of the distinct ids that a read did not get to. */
    public static List<Name> unread(List<Name> ids, List<Standing> read) {
        return read.isEmpty()
                ? List.of()
                : ids.subList(ids.indexOf(read.getLast().file.transfer().id()) + 1, ids.size());
    }

    /**
     * With it, an action is saved only while this still stands. Any case may come to cite the
     * transfer, and while its check runs, any may yet become its own.
     */
    public Precondition precondition(Action.Verb verb) {
        var reads = new ArrayList<Thing>(List.of(new Thing.TransferRecord(file.position())));
        reads.add(new Thing.Actions(Action.Target.TRANSFER, file.transfer().id()));
        for (var inCase : cases) {
            var id = Name.of(inCase.status.id());
            reads.addAll(List.of(new Thing.CaseState(id), new Thing.Actions(Action.Target.CASE, id)));
        }
        reads.add(new Thing.Alerts(read.alerts(), file.transfer().id(), caseIds(true), caseIds(false)));
        if (has(Ground.STILL_CHECKING)) {
            reads.add(new Thing.AnyCase());
        }
        flags.forEach(each -> reads.add(new Thing.Flags(each.account)));
        if (verb == Action.Verb.RELEASE) {
            reads.addAll(List.of(new Thing.AnyConfirmation(), new Thing.Outcomes(file.position())));
        }
        return new Precondition(read.position(), reads);
    }

    /** With it, an action is saved only if no retention has forgotten the transfer or one of its alerts since. */
    public Precondition stillKept() {
        return Precondition.at(read.position(), new Thing.TransferRecord(file.position()));
    }

    /** All that was done to its cases. A view of the transfer vouches for all of it. */
    public List<History.Entry> caseActions() {
        return cases.stream()
                .flatMap(inCase -> inCase.status.history().entries().stream())
                .toList();
    }

    /** In words, each of its accounts' flags that has changed since it was saved. A view of the transfer vouches for those too. */
    public List<String> flagChanges() {
        var changes = new ArrayList<String>();
        for (var each : flags) {
            if (each.mule.since() > file.position()) {
                changes.add(each.muleChange());
            }
            if (each.exempt.since() > file.position()) {
                changes.add(each.exemptChange());
            }
        }
        return changes.stream().distinct().toList();
    }

    /** Whether it may be paid without anybody reading its file. */
    boolean isClean() {
        return file.findings().isEmpty() && isUndisputed();
    }

    /** The same, but a weak alert of its own may have been cleared. Only a person can tell whether a note is a warning. */
    boolean isUndisputed() {
        return file.strongFindings().isEmpty()
                && objections.isEmpty()
                && flags.stream().noneMatch(each -> !each.exempt.set() && each.exempt.since() > file.position())
                && !file.history().hasOpenNote()
                && cases.stream()
                        .noneMatch(inCase -> inCase.status.isOpen()
                                || inCase.status.history().hasOpenNote());
    }

    private List<Name> caseIds(boolean open) {
        return cases.stream()
                .map(InCase::status)
                .filter(status -> status.isOpen() == open)
                .map(status -> Name.of(status.id()))
                .toList();
    }

    private boolean has(Ground ground) {
        return objections.stream().anyMatch(objection -> objection.ground == ground);
    }
}
