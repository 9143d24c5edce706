package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.casework.Bearing.Warning;
import ringwatch.store.reference.FlagState;

/**
 * A transfer with all that bears on releasing or rejecting it, which lies on other shards.
 *
 * @param cases those of its own alerts, and then those that only cite it
 * @param requests for its release, or for an outcome
 * @param flags of its two ends, and of the accounts on the way to a mule or round a ring. None unless it is waiting
 * @param around on those accounts, on the other legs of the alerts that have it, and in its cases. None unless it is waiting
 * @param objections none unless it is waiting
 */
public record Standing(
        TransferFile file,
        List<InCase> cases,
        List<Approvals.Entry> requests,
        List<Flags> flags,
        Warnings around,
        List<Objection> objections,
        ReadMark read) {
    /**
     * One reason not to release it. Its text is only for people.
     *
     * @param subject the case, account or request that it comes from, or empty
     * @param position tells it from an earlier one on the same ground, which has ended. It does not order objections: alerts have no positions
     */
    public record Objection(Ground ground, String subject, long position, String text) {
        public Optional<String> caseId() {
            return Optional.of(subject)
                    .filter(_ ->
                            !subject.isEmpty() && (ground == Ground.CONFIRMED_FRAUD || ground == Ground.OPEN_CASE));
        }

        /** A request keeps its id when it is sent again, but not its position. */
        Action.Overruled asOverruled() {
            return new Action.Overruled(ground, subject, ground == Ground.UNDONE ? 0 : position);
        }
    }

    /**
     * A case that has the transfer.
     *
     * @param number of the transfer's own alert there, or else of the first that cites it
     * @param watched all the alerts there that have it are
     */
    public record InCase(CaseStatus status, long number, boolean isOwn, boolean watched) {
        /** A case that only watches the transfer bars nothing, until it has a note. */
        boolean bearsOnIt() {
            return !watched || status.history().hasUnansweredNote();
        }

        boolean isOpenAgainstIt() {
            return status.isOpen() && bearsOnIt();
        }
    }

    /** An account's two flags, and when the mule flag was last cleared. */
    public record Flags(Name account, FlagState mule, FlagState exempt, long lastClearing) {}

    /** Those of the distinct ids that a read did not get to. */
    public static List<Name> unread(List<Name> ids, List<Standing> read) {
        return read.isEmpty()
                ? List.of()
                : ids.subList(ids.indexOf(read.getLast().file.transfer().id()) + 1, ids.size());
    }

    /** All of it, piece by piece. A page that gives out a {@code seen} shows each. */
    public Stream<Bearing> bearings() {
        long since = file.position();
        return Stream.of(
                        Stream.of(new Bearing(since, 0, "", Warning.NONE, "the transfer " + id() + " has come since")),
                        Bearing.allOf(file.history(), since),
                        file.outcomes().entries().stream()
                                .map(told -> new Bearing(
                                        told.position(),
                                        0,
                                        "",
                                        Warning.NONE,
                                        told.outcome().by() + " has told an outcome of " + id())),
                        requests.stream()
                                .flatMap(entry -> Requests.bearingsOf(
                                        entry, isForRelease(entry) ? Warning.LOOSENING : Warning.NONE)),
                        cases.stream().flatMap(this::bearingsOf),
                        around.bearingsOn(since),
                        flagBearings())
                .flatMap(Function.identity());
    }

    /**
     * With it, an action is saved only while this still stands. Any case may come to cite the
     * transfer, and while its check runs, any may yet become its own.
     */
    public Precondition precondition(Action.Verb verb) {
        var reads = new ArrayList<Thing>(List.of(
                new Thing.TransferRecord(file.position()),
                new Thing.Outcomes(file.position()),
                new Thing.Actions(Action.Target.TRANSFER, id())));
        for (var inCase : cases) {
            var id = Name.of(inCase.status.id());
            reads.addAll(List.of(new Thing.CaseState(id), new Thing.Actions(Action.Target.CASE, id)));
        }
        reads.add(new Thing.Alerts(read.alerts(), id(), caseIds(true), caseIds(false)));
        if (objections.stream().anyMatch(objection -> objection.ground == Ground.STILL_CHECKING)) {
            reads.add(new Thing.AnyCase());
        }
        flags.forEach(each -> reads.add(new Thing.Flags(each.account)));
        // A large case's remarks change with any report in the cluster, and no flood of those may hold up a rejection.
        around.reads().stream()
                .filter(each -> verb.loosens() || !(each instanceof Thing.Remarks))
                .forEach(reads::add);
        if (verb == Action.Verb.RELEASE) {
            reads.add(new Thing.AnyConfirmation());
        }
        return new Precondition(read.position(), reads);
    }

    /** The same for a bank or the cluster itself. It is no work on the transfer's cases, and so holds up nobody who closes one. */
    public Precondition unattendedPrecondition(Action.Verb verb) {
        return precondition(verb).without(Thing.CaseState.class);
    }

    /** With it, an action is saved only if no retention has forgotten the transfer or one of its alerts since. */
    public Precondition stillKept() {
        return Precondition.at(read.position(), new Thing.TransferRecord(file.position()));
    }

    /** The positions of all that warns against its release. */
    public LongStream warnings() {
        return bearings()
                .filter(each -> each.warning().isAgainst(Action.Verb.RELEASE))
                .mapToLong(Bearing::position);
    }

    /** All that was done to its cases. */
    public List<History.Entry> caseActions() {
        return cases.stream()
                .flatMap(inCase -> inCase.status.history().entries().stream())
                .toList();
    }

    /** In words, each of its accounts' flags that has changed since it was saved. */
    public List<String> flagChanges() {
        return flagBearings().map(Bearing::text).distinct().toList();
    }

    public static boolean isForRelease(Approvals.Entry entry) {
        return entry.request().change() instanceof Event.Acted(var action) && action.verb() == Action.Verb.RELEASE;
    }

    /** Whether somebody has asked for its release, and has no answer yet. */
    boolean awaitsApproval() {
        return requests.stream().anyMatch(entry -> entry.status() == Approvals.Status.WAITING && isForRelease(entry));
    }

    /**
     * Whether something that spoke against its release may have ended after a position, so that a list from then has it as spared.
     * That a case was closed in order to release it does not count.
     */
    boolean wasClearedAfter(long position, String caseId) {
        var ofCases = caseActions().stream()
                .filter(entry -> entry.action().verb() == Action.Verb.REOPEN
                        || (entry.action().verb() == Action.Verb.FALSE_ALARM
                                && !entry.action().subject().toString().equals(caseId)))
                .map(History.Entry::position);
        return Stream.of(
                        ofCases,
                        flags.stream().map(Flags::lastClearing),
                        requests.stream().map(Approvals.Entry::endedAt))
                .flatMap(Function.identity())
                .anyMatch(at -> at > position);
    }

    /** Whether an analyst is working on one of its cases. */
    boolean isInTakenCase() {
        return cases.stream().anyMatch(inCase -> inCase.status.history().owner().isPresent());
    }

    /** As it would be if its check ended now. */
    Standing asIfChecked() {
        var lasting = objections.stream().filter(objection -> objection.ground != Ground.STILL_CHECKING);
        return new Standing(file, cases, requests, flags, around, lasting.toList(), read);
    }

    /** Whether it may be paid without anybody reading its file. */
    boolean isClean() {
        return file.unwatchedFindings().isEmpty() && isUndisputed();
    }

    /** The same, but a weak alert of its own may have been cleared. */
    boolean isUndisputed() {
        return !file.hasStoppingFinding() && cases.stream().noneMatch(InCase::isOpenAgainstIt) && isUnopposed();
    }

    /** Whether nothing speaks against its release but its own alerts. */
    boolean isUnopposed() {
        return objections.isEmpty()
                && !awaitsApproval()
                && bearings().noneMatch(each -> each.warning().isAgainst(Action.Verb.RELEASE));
    }

    /** A case from a weak alert has that alert's old number, so only its opening tells a view that it is new. */
    private Stream<Bearing> bearingsOf(InCase inCase) {
        var status = inCase.status;
        var text = inCase.isOwn
                ? "the transfer has raised an alert since, in case " + status.id()
                : "the case " + status.id() + " has cited the transfer since";
        var opening = Stream.concat(Stream.of(file.history()), around.histories().stream())
                .filter(_ -> status.isOpen())
                .flatMap(history -> history.openingOf(inCase.number).stream())
                .map(entry -> Bearing.of(entry, Warning.LOOSENING));
        return Stream.of(
                        Stream.of(Bearing.ofAlert(inCase.number, text)),
                        opening,
                        Bearing.allOf(status.history(), file.position())
                                .map(each -> inCase.bearsOnIt() ? each : each.as(Warning.NONE)))
                .flatMap(Function.identity());
    }

    /** A new mule at either end is an objection, which needs no warning besides. */
    private Stream<Bearing> flagBearings() {
        var ends = List.of(file.transfer().payer(), file.transfer().payee());
        return flags.stream()
                .flatMap(each -> Stream.of(
                        each.mule.set()
                                ? flag(
                                        each.account,
                                        each.mule,
                                        ends.contains(each.account) ? Warning.NONE : Warning.LOOSENING,
                                        "has been flagged as a mule")
                                : flag(each.account, each.mule, Warning.REJECTION, "has lost its mule flag"),
                        each.exempt.set()
                                ? flag(each.account, each.exempt, Warning.REJECTION, "has been exempted")
                                : flag(each.account, each.exempt, Warning.LOOSENING, "has lost its exemption")))
                .filter(bearing -> bearing.position() > file.position());
    }

    private Bearing flag(Name account, FlagState state, Warning warning, String change) {
        var by = around.histories().stream()
                .flatMap(history -> history.setterOfFlagAt(state.since()).stream())
                .map(entry -> Bearing.of(entry, warning).by())
                .findFirst();
        return new Bearing(state.since(), 0, by.orElse(""), warning, account + " " + change + " since");
    }

    private Name id() {
        return file.transfer().id();
    }

    /** One that only watches it is in neither list, since any further alert that cites it may be unwatched. */
    private List<Name> caseIds(boolean open) {
        return cases.stream()
                .filter(InCase::bearsOnIt)
                .map(InCase::status)
                .filter(status -> status.isOpen() == open)
                .map(status -> Name.of(status.id()))
                .toList();
    }
}
