package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Reason;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;

/**
 * All that bears on closing or reopening a case. A later alert does not: it stays open, or a busy mule's case could never be closed.
 *
 * @param alerts the first of its open ones, or if it is closed, of all
 * @param around on their transfers and accounts
 */
public record CaseStanding(CaseState state, List<Alert> alerts, Remarks around, ReadMark read) {
    /** Each transfer beyond these still has its own standing, which no closing changes. */
    public static final int MAX_ALERTS = 500;

    static void read(
            Archive archive,
            Reads reads,
            String id,
            Requests asked,
            ReadMark mark,
            Consumer<Optional<CaseStanding>> done) {
        int shard = AlertSink.shardOf(archive.keys, id);
        reads.ask(shard, new CaseFile.PageOf(id, 0, mark.alerts(), 1), first -> {
            long after = first.state().openAlerts() > 0 ? first.state().closedThrough() : 0;
            reads.ask(shard, new CaseFile.PageOf(id, after, mark.alerts(), MAX_ALERTS), page -> {
                var subjects = subjectsOf(page.alerts());
                archive.askHistories(reads, subjects, histories -> {
                    var around = new Remarks(histories, asked.on(subjects), List.copyOf(subjects));
                    done.accept(Optional.of(new CaseStanding(page.state(), page.alerts(), around, mark))
                            .filter(_ -> page.state().alerts() > 0));
                });
            });
        });
    }

    /** The report that a case is about is no warning against judging it. */
    public Stream<Bearing> bearings() {
        boolean isOfReport = alerts.stream().anyMatch(alert -> alert.evidence().kind() == Reason.REPORT);
        var reports = around.actions().stream()
                .filter(entry -> isOfReport && entry.action().verb() == Action.Verb.REPORT)
                .map(History.Entry::position)
                .collect(Collectors.toSet());
        return Stream.concat(state.bearings(), around.bearings(Long.MAX_VALUE))
                .filter(each -> !reports.contains(each.position()));
    }

    /** With it, an action is saved only while this still stands. */
    public Precondition precondition() {
        return Precondition.allOf(List.of(ownPrecondition(), new Precondition(read.position(), around.reads())));
    }

    /** The same for what was done to the case itself. */
    public Precondition ownPrecondition() {
        var id = Name.of(state.id());
        return Precondition.at(read.position(), new Thing.CaseWork(id), new Thing.Actions(Action.Target.CASE, id));
    }

    /** Whether a transfer has a colleague's warning against its release that the case's file does not show, as on a payer. */
    public boolean hidesWarningIn(Standing transfer, String reader) {
        var warnings = transfer.bearings()
                .filter(each -> each.warning().isAgainst(Action.Verb.RELEASE)
                        && !each.by().equals(reader));
        return warnings.anyMatch(warning -> Stream.concat(state.history().entries().stream(), around.actions().stream())
                .noneMatch(entry -> entry.position() == warning.position()));
    }

    public boolean names(Name account) {
        return alerts.stream().anyMatch(alert -> alert.evidence().accounts().contains(account));
    }

    private static List<Thing.Actions> subjectsOf(List<Alert> alerts) {
        return alerts.stream()
                .flatMap(alert -> Stream.concat(
                        alert.cited().stream().map(id -> new Thing.Actions(Action.Target.TRANSFER, id)),
                        alert.evidence().accounts().stream()
                                .map(account -> new Thing.Actions(Action.Target.ACCOUNT, account))))
                .distinct()
                .toList();
    }
}
