package ringwatch.serve.casework;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Reason;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Bearing.Warning;
import ringwatch.serve.query.AccountLookup;
import ringwatch.serve.query.Inquiries.Moment;
import ringwatch.store.reference.AccountState;
import ringwatch.store.reference.FlagState;

/**
 * All that bears on changing an account's flags.
 *
 * @param bareFlagAt the position of the last change of a flag, if it came as reference data and not by an action, or else 0
 * @param around in its cases, and the reports against it
 */
public record AccountStanding(
        Name account,
        History history,
        long bareFlagAt,
        List<Approvals.Entry> requests,
        Warnings around,
        ReadMark read) {
    /** Of the cases that name an account but are not its own, such as rings, it reads the newest so many as a whole. Of the rest it reads what was done to the case itself. */
    private static final int OTHER_CASES = 32;

    /** @param withOtherCases finding those takes a question to every shard */
    static void read(
            Readers readers,
            Reads reads,
            List<Name> accounts,
            Predicate<Name> withOtherCases,
            Requests asked,
            Moment moment,
            Consumer<List<AccountStanding>> done) {
        var asking = new Asking(readers.archive.keys, reads);
        var flags = new HashMap<Name, FlagState>();
        var others = new HashMap<Name, List<String>>();
        Runnable readWarnings = () -> readers.warnings.read(
                reads,
                accounts.stream()
                        .map(account -> scopeOf(account, others.getOrDefault(account, List.of())))
                        .toList(),
                asked,
                moment,
                around -> done.accept(IntStream.range(0, accounts.size())
                        .mapToObj(i -> {
                            var account = accounts.get(i);
                            var found = around.get(i);
                            var own = found.histories().getFirst();
                            long flagAt = requireNonNull(flags.get(account)).since();
                            return new AccountStanding(
                                    account,
                                    own,
                                    own.setterOfFlagAt(flagAt).isPresent() ? 0 : flagAt,
                                    asked.on(List.of(on(account))),
                                    found.aroundFirst(),
                                    ReadMark.of(moment));
                        })
                        .toList()));
        asking.each(
                accounts.stream(),
                account -> account,
                account -> new Archive.LastFlagOf(account, moment.lastPosition()),
                flags,
                () -> findOtherCases(
                        asking, accounts.stream().filter(withOtherCases).iterator(), moment, others, readWarnings));
    }

    private static void findOtherCases(
            Asking asking, Iterator<Name> accounts, Moment moment, Map<Name, List<String>> into, Runnable then) {
        if (!accounts.hasNext()) {
            then.run();
            return;
        }
        var account = accounts.next();
        var question = new AccountAlerts.Mentioning(account, moment.cutoff().alerts(), moment.alerts());
        asking.reads().askEveryShard(asking.keys().shards(), question, parts -> {
            into.put(
                    account,
                    parts.stream()
                            .flatMap(part -> part.alerts().stream())
                            .sorted(Comparator.comparingLong(Alert::number).reversed())
                            .filter(alert -> !alert.evidence().weak())
                            .map(Alert::caseId)
                            .distinct()
                            .toList());
            findOtherCases(asking, accounts, moment, into, then);
        });
    }

    /** Of the accounts whose mule flag some of the rows would remove, or that they would exempt or trust. A row that changes nothing is left out. */
    static void readLoosenedBy(
            Readers readers,
            Reads reads,
            List<Event.Flagged> rows,
            Requests asked,
            Moment moment,
            Consumer<Map<Event.Flagged, AccountStanding>> done) {
        reads.<Event.Flagged, AccountState>askAll(
                rows,
                row -> readers.archive.keys.shard(row.subject()),
                row -> new AccountLookup.StateOf(row.subject(), moment.lastPosition()),
                flags -> {
                    var changes = IntStream.range(0, rows.size())
                            .filter(i -> rows.get(i).flag() == Flag.MULE
                                    ? flags.get(i).mule().set()
                                    : rows.get(i).flag() == Flag.TRUSTED
                                            ? !flags.get(i).trusted()
                                            : !flags.get(i).exempt().set())
                            .mapToObj(rows::get)
                            .distinct()
                            .toList();
                    // Exemptions come by the thousand, and trust is about rings.
                    var trusted = changes.stream()
                            .filter(row -> row.flag() == Flag.TRUSTED)
                            .map(Event.Flagged::subject)
                            .collect(Collectors.toSet());
                    read(
                            readers,
                            reads,
                            changes.stream().map(Event.Flagged::subject).toList(),
                            trusted::contains,
                            asked,
                            moment,
                            standings -> done.accept(IntStream.range(0, changes.size())
                                    .boxed()
                                    .collect(Collectors.toMap(changes::get, standings::get))));
                });
    }

    /** The case that it has as a mule keeps its notes when a retention has forgotten all its alerts. */
    private static WarningSearch.Scope scopeOf(Name account, List<String> otherCases) {
        var own = Stream.of(Reason.MULE, Reason.REPORTED, Reason.HIGH_RISK_FLOW, Reason.PASS_THROUGH)
                .map(kind -> Alert.caseIdOf(new Evidence(kind, List.of(), List.of(account), List.of(), 0)))
                .toList();
        return new WarningSearch.Scope(
                Stream.concat(
                                Stream.of(on(account), WarningSearch.onCase(own.getFirst())),
                                otherCases.stream().skip(OTHER_CASES).map(WarningSearch::onCase))
                        .toList(),
                Stream.concat(own.stream(), otherCases.stream().limit(OTHER_CASES))
                        .distinct()
                        .toList(),
                true);
    }

    private static Thing.Actions on(Name account) {
        return new Thing.Actions(Action.Target.ACCOUNT, account);
    }

    /** Confirmed fraud stands against lifting a protection, and so does a no to that until somebody who was shown it has said yes. */
    public Stream<Bearing> bearings() {
        long clearedAt = history.notesAnsweredAt();
        var refusals = history.entries().stream()
                .filter(entry -> entry.position() > clearedAt
                        && List.of(Action.Verb.DECLINE, Action.Verb.WITHDRAW)
                                .contains(entry.action().verb()));
        var frauds = around.histories().stream().flatMap(each -> each.confirmation().stream());
        return Stream.of(
                        Stream.concat(refusals, frauds).map(entry -> Bearing.of(entry, Warning.LOOSENING)),
                        Bearing.allOf(history, Long.MAX_VALUE),
                        requests.stream().flatMap(entry -> Requests.bearingsOf(entry, Warning.LOOSENING)),
                        around.bearings())
                .flatMap(Function.identity());
    }

    /** With it, a change is saved only while this still stands. */
    public Precondition precondition() {
        return Precondition.allOf(List.of(ownPrecondition(), new Precondition(read.position(), around.reads())));
    }

    /** The same for what was done to the account itself, which is enough for a change that only protects. */
    public Precondition ownPrecondition() {
        return Precondition.at(read.position(), new Thing.Flags(account), on(account));
    }
}
