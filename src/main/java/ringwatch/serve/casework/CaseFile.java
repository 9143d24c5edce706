package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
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
     * An alert, its own transfer, and the transfers of its evidence in their order, as far as they are kept.
     *
     * @param countries the high-risk countries that a trail reached
     */
    public record Exhibit(
            Alert alert, TransferFile subject, List<TransferFile> legs, List<String> countries, Grading grading) {
        Exhibit with(List<String> reached, Grading graded) {
            return new Exhibit(alert, subject, legs, reached, graded);
        }

        boolean isWhole() {
            return legs.size() == alert.evidence().transfers().size();
        }

        /** Its own transfer, and then the others that it cites. */
        public Stream<TransferFile> transfers() {
            return Stream.concat(Stream.of(subject), legs.stream().filter(leg -> leg.position() != subject.position()));
        }
    }

    @WireId(705)
    record PageOf(String caseId, long after, long through, int limit) implements Question.Query<Page> {}

    record Page(CaseState state, List<Alert> alerts, boolean more) {}

    /** The transfers that were held or put in review, among those of this page's alerts through a number. */
    public List<TransferFile> stoppedThrough(long alert) {
        return exhibits.stream()
                .filter(exhibit -> exhibit.alert().number() <= alert)
                .flatMap(Exhibit::transfers)
                .filter(TransferFile::wasStopped)
                .toList();
    }

    public ReadMark read() {
        return new ReadMark(readAt, alertsThrough);
    }

    public boolean goesOnBelow(long alert) {
        return next != 0 && next < alert;
    }

    static void serve(Archive archive, Answers answers) {
        answers.serve(PageOf.class, Page.class, (shard, ask) -> {
            var numbers = archive.alertNumbers(shard, ask.caseId, ask.after, ask.through, ask.limit + 1);
            var alerts = numbers.stream().limit(ask.limit).map(number -> archive.alert(shard, ask.caseId, number));
            var state = CaseState.read(archive, shard, ask.caseId, ask.through);
            return new Page(state, alerts.toList(), numbers.size() > ask.limit);
        });
    }

    static void read(
            Archive archive,
            Exhibits reader,
            Reads reads,
            PageOf question,
            long position,
            Consumer<Optional<CaseFile>> done) {
        reads.ask(AlertSink.shardOf(archive.keys, question.caseId), question, page -> {
            long next = page.more ? page.alerts.getLast().number() : 0;
            reader.read(reads, page.alerts, exhibits -> {
                var file = new CaseFile(page.state, exhibits, question.through, position, next);
                done.accept(Optional.of(file).filter(_ -> page.state.alerts() > 0));
            });
        });
    }
}
