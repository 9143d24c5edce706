package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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
 * @param alerts its open ones, or if it is closed, all. In a very large case, only the first
 * @param isWhole no alert was left out
 * @param around on their transfers and accounts
 */
public record CaseStanding(CaseState state, List<Alert> alerts, boolean isWhole, Remarks around, ReadMark read) {
    /** It takes no further page of alerts once it has as many of them, or of their transfers and accounts. */
    public static final int ENOUGH = 10_000;

    private static final int ALERTS_PER_PAGE = 500;

    static void read(
            Archive archive,
            Reads reads,
            String id,
            Requests asked,
            ReadMark mark,
            Consumer<Optional<CaseStanding>> done) {
        var reading = new Reading(archive, reads, id, asked, mark, done);
        reading.ask(
                0,
                1,
                first -> reading.goOn(
                        first.state().openAlerts() > 0 ? first.state().closedThrough() : 0));
    }

    private static final class Reading {
        private final Archive archive;
        private final Reads reads;
        private final String id;
        private final Requests asked;
        private final ReadMark mark;
        private final Consumer<Optional<CaseStanding>> done;
        private final List<Alert> alerts = new ArrayList<>();
        private final Set<Thing.Actions> subjects = new LinkedHashSet<>();
        private final List<History> histories = new ArrayList<>();

        Reading(
                Archive archive,
                Reads reads,
                String id,
                Requests asked,
                ReadMark mark,
                Consumer<Optional<CaseStanding>> done) {
            this.archive = archive;
            this.reads = reads;
            this.id = id;
            this.asked = asked;
            this.mark = mark;
            this.done = done;
        }

        void ask(long after, int limit, Consumer<CaseFile.Page> then) {
            reads.ask(AlertSink.shardOf(archive.keys, id), new CaseFile.PageOf(id, after, mark.alerts(), limit), then);
        }

        void goOn(long after) {
            ask(after, ALERTS_PER_PAGE, page -> {
                var further = subjectsOf(page.alerts()).stream()
                        .filter(each -> !subjects.contains(each))
                        .toList();
                alerts.addAll(page.alerts());
                subjects.addAll(further);
                archive.askHistories(reads, further, found -> {
                    histories.addAll(found);
                    if (page.more() && Math.max(alerts.size(), subjects.size()) < ENOUGH) {
                        goOn(alerts.getLast().number());
                        return;
                    }
                    var around = new Remarks(histories, asked.on(List.copyOf(subjects)), List.copyOf(subjects));
                    done.accept(Optional.of(new CaseStanding(page.state(), alerts, !page.more(), around, mark))
                            .filter(_ -> page.state().alerts() > 0));
                });
            });
        }
    }

    /** The last alert that a verdict may close. None is dismissed whose transfers' notes were not weighed. */
    public long lastToClose(Action.Verb verb) {
        return isWhole || !verb.loosens() ? read.alerts() : alerts.getLast().number();
    }

    /** The positions of all that the case's file shows of what people have said and asked. */
    public LongStream remarks() {
        return LongStream.concat(state.remarks(), around.positions());
    }

    /** The report that a case is about is no warning against judging it. */
    public Stream<Bearing> bearings() {
        boolean isOfReport =
                alerts.stream().anyMatch(alert -> alert.evidence().kind().caseKind() == Reason.CaseKind.REPORT);
        var reports = around.actions().stream()
                .filter(entry -> isOfReport && entry.action().verb() == Action.Verb.REPORT)
                .map(History.Entry::position)
                .collect(Collectors.toSet());
        return Stream.concat(state.bearings(), around.bearings(Long.MAX_VALUE))
                .filter(each -> !reports.contains(each.position()));
    }

    /** A false alarm ends every report before it, so it must not leave one open. */
    public Optional<Alert> reportLeftOpenBy(Action closing) {
        return alerts.stream()
                .filter(alert -> closing.verb() == Action.Verb.FALSE_ALARM
                        && alert.ofPayee()
                        && alert.number() > closing.alertsThrough())
                .findFirst();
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
