package ringwatch.serve.casework;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Reason;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Bearing.Warning;

/**
 * All that bears on changing an account's flags.
 *
 * @param bareFlagAt the position of the last change of a flag, if it came as reference data and not by an action, or else 0
 * @param around on the case that it has as a mule
 */
public record AccountStanding(
        Name account, History history, long bareFlagAt, List<Approvals.Entry> requests, Remarks around, ReadMark read) {
    static void read(
            Archive archive, Reads reads, Name account, Requests asked, ReadMark mark, Consumer<AccountStanding> done) {
        var caseId = Name.of(Alert.caseIdOf(new Evidence(Reason.MULE, List.of(), List.of(account), List.of(), 0)));
        var subjects = List.of(
                new Thing.Actions(Action.Target.ACCOUNT, account), new Thing.Actions(Action.Target.CASE, caseId));
        reads.ask(
                archive.keys.shard(account),
                new Archive.LastFlagOf(account, mark.position()),
                flag -> archive.askHistories(reads, subjects, histories -> {
                    var own = histories.getFirst();
                    done.accept(new AccountStanding(
                            account,
                            own,
                            own.setterOfFlagAt(flag.since()).isPresent() ? 0 : flag.since(),
                            asked.on(subjects),
                            new Remarks(List.of(histories.getLast()), List.of(), List.of(subjects.getLast())),
                            mark));
                }));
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
