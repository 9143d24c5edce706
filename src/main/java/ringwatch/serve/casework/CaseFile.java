package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;

/**
 * A case with a page of its alerts, oldest first, and the transfers that those cite.
 *
 * @param alertsThrough the number of the cluster's last alert when this was read
 * @param readAt the last position when this was read
 * @param next the cursor for its further alerts, or 0 if there are none
 */
public record CaseFile(CaseState state, List<Exhibit> exhibits, long alertsThrough, long readAt, long next) {
    /**
     * An alert, its own transfer, and the transfers of its evidence in their order, or none of those if any is forgotten.
     *
     * @param countries the high-risk countries that a trail reached
     */
    public record Exhibit(Alert alert, TransferFile subject, List<TransferFile> legs, List<String> countries) {}

    @WireId(705)
    record PageOf(String caseId, long after, long through, int limit) implements Question.Query<Page> {}

    record Page(CaseState state, List<Alert> alerts, boolean more) {}

    /** Whether a colleague resolved one of its transfers between a position and an action. True also if this first page is not all. */
    public boolean mayHideResolution(History.Entry own, long after) {
        return next != 0
                || exhibits.stream()
                        .flatMap(exhibit ->
                                exhibit
                                        .subject
                                        .history()
                                        .changeByColleague(own.action().by(), after)
                                        .stream())
                        .anyMatch(resolution -> resolution.position() < own.position());
    }

    static void serve(Archive archive, Answers answers) {
        answers.serve(PageOf.class, Page.class, (shard, ask) -> {
            var numbers = archive.alertNumbers(shard, ask.caseId, ask.after, ask.through, ask.limit + 1);
            var alerts = numbers.stream().limit(ask.limit).map(number -> archive.alert(shard, number));
            var state = CaseState.read(archive, shard, ask.caseId, ask.through);
            return new Page(state, alerts.toList(), numbers.size() > ask.limit);
        });
    }

    static void read(Archive archive, Reads reads, PageOf question, long position, Consumer<Optional<CaseFile>> done) {
        reads.ask(AlertSink.shardOf(archive.keys, question.caseId), question, page -> {
            var cited = page.alerts.stream()
                    .flatMap(alert -> Stream.concat(Stream.of(alert.transfer()), alert.evidence().transfers().stream()))
                    .distinct()
                    .toList();
            long next = page.more ? page.alerts.getLast().number() : 0;
            archive.askTransfers(
                    reads,
                    cited,
                    files -> withCountries(archive, reads, exhibits(page.alerts, files), exhibits -> {
                        var file = new CaseFile(page.state, exhibits, question.through, position, next);
                        done.accept(Optional.of(file).filter(_ -> page.state.alerts() > 0));
                    }));
        });
    }

    /** A case has either only trails or none. */
    private static void withCountries(Archive archive, Reads reads, List<Exhibit> all, Consumer<List<Exhibit>> then) {
        if (all.stream().noneMatch(exhibit -> exhibit.alert.evidence().kind() == Reason.HIGH_RISK_FLOW)) {
            then.accept(all);
            return;
        }
        TrailCountries.read(
                archive,
                reads,
                all.stream().map(Exhibit::subject).toList(),
                countries -> then.accept(IntStream.range(0, all.size())
                        .mapToObj(i ->
                                new Exhibit(all.get(i).alert, all.get(i).subject, all.get(i).legs, countries.get(i)))
                        .toList()));
    }

    private static List<Exhibit> exhibits(List<Alert> alerts, List<TransferFile> files) {
        var byId =
                files.stream().collect(Collectors.toMap(file -> file.transfer().id(), file -> file));
        return alerts.stream().flatMap(alert -> exhibit(alert, byId).stream()).toList();
    }

    /** A cited id may be forgotten, and even belong to a later transfer by now. */
    private static Optional<Exhibit> exhibit(Alert alert, Map<Name, TransferFile> byId) {
        Function<Name, Optional<TransferFile>> fileOf = id ->
                Optional.ofNullable(byId.get(id)).filter(file -> file.stored().position() <= alert.position());
        var cited = alert.evidence().transfers();
        var legs = cited.stream().flatMap(id -> fileOf.apply(id).stream()).toList();
        return fileOf.apply(alert.transfer())
                .map(subject -> new Exhibit(alert, subject, legs.size() == cited.size() ? legs : List.of(), List.of()));
    }
}
