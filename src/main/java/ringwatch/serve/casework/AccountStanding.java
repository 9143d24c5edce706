package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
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
import ringwatch.store.reference.AccountState;
import ringwatch.store.reference.FlagState;

/**
 * All that bears on changing an account's flags.
 *
 * @param bareFlagAt the position of the last change of a flag, if it came as reference data and not by an action, or else 0
 * @param around on the case that it has as a mule
 */
public record AccountStanding(
        Name account, History history, long bareFlagAt, List<Approvals.Entry> requests, Remarks around, ReadMark read) {
    static void read(
            Archive archive,
            Reads reads,
            List<Name> accounts,
            Requests asked,
            ReadMark mark,
            Consumer<List<AccountStanding>> done) {
        var subjects = accounts.stream()
                .flatMap(account -> subjectsOf(account).stream())
                .toList();
        reads.<Name, FlagState>askAll(
                accounts,
                archive.keys::shard,
                account -> new Archive.LastFlagOf(account, mark.position()),
                flags -> archive.askHistories(
                        reads,
                        subjects,
                        histories -> done.accept(IntStream.range(0, accounts.size())
                                .mapToObj(i -> of(
                                        accounts.get(i),
                                        flags.get(i),
                                        histories.get(2 * i),
                                        histories.get(2 * i + 1),
                                        asked,
                                        mark))
                                .toList())));
    }

    /** Of the accounts whose mule flag some of the rows would remove, or that they would exempt or trust. A row that changes nothing is left out. */
    static void readLoosenedBy(
            Archive archive,
            Reads reads,
            List<Event.Flagged> rows,
            Requests asked,
            ReadMark mark,
            Consumer<Map<Event.Flagged, AccountStanding>> done) {
        reads.<Event.Flagged, AccountState>askAll(
                rows,
                row -> archive.keys.shard(row.subject()),
                row -> new AccountLookup.StateOf(row.subject(), mark.position()),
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
                    read(
                            archive,
                            reads,
                            changes.stream().map(Event.Flagged::subject).toList(),
                            asked,
                            mark,
                            standings -> done.accept(IntStream.range(0, changes.size())
                                    .boxed()
                                    .collect(Collectors.toMap(changes::get, standings::get))));
                });
    }

    private static AccountStanding of(
            Name account, FlagState flag, History own, History ofCase, Requests asked, ReadMark mark) {
        var subjects = subjectsOf(account);
        return new AccountStanding(
                account,
                own,
                own.setterOfFlagAt(flag.since()).isPresent() ? 0 : flag.since(),
                asked.on(subjects),
                new Remarks(List.of(ofCase), List.of(), List.of(subjects.getLast())),
                mark);
    }

    /** The account, and the case that it has as a mule. */
    private static List<Thing.Actions> subjectsOf(Name account) {
        var caseId = Name.of(Alert.caseIdOf(new Evidence(Reason.MULE, List.of(), List.of(account), List.of(), 0)));
        return List.of(
                new Thing.Actions(Action.Target.ACCOUNT, account), new Thing.Actions(Action.Target.CASE, caseId));
    }

    public Stream<Bearing> bearings() {
        return Stream.of(
                        Bearing.allOf(history, Long.MAX_VALUE),
                        requests.stream().flatMap(entry -> Requests.bearingsOf(entry, Warning.LOOSENING)),
                        around.bearings(Long.MAX_VALUE))
                .flatMap(Function.identity());
    }

    /** With it, a change is saved only while this still stands. */
    public Precondition precondition() {
        return Precondition.allOf(List.of(
                Precondition.at(
                        read.position(), new Thing.Flags(account), new Thing.Actions(Action.Target.ACCOUNT, account)),
                new Precondition(read.position(), around.reads())));
    }
}
