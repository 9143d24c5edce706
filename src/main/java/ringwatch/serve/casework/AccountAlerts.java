package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Finds an account's latest alerts. Nothing stored leads from an account to an alert: weak ones are so many that such an index
 * would burden the writers. So it takes the alerts of the account's own latest transfers and the strong ones that cite those, and searches the end of the feed for
 * others that name it.
 */
public final class AccountAlerts {
    private static final int MAX_LISTED = 20;

    /**
     * Newest first.
     *
     * @param searched how many of the cluster's latest alerts were searched
     * @param complete it has no other alert
     */
    public record Page(List<CaseFile.Exhibit> exhibits, long searched, boolean complete) {}

    @WireId(727)
    record Naming(Name account, long after, long through) implements Question.Query<AlertSink.Alerts> {}

    private final Archive archive;
    private final Exhibits exhibits;
    private final CitingCases citingCases;

    AccountAlerts(Archive archive, Exhibits exhibits, CitingCases citingCases) {
        this.archive = archive;
        this.exhibits = exhibits;
        this.citingCases = citingCases;
    }

    void serve(Answers answers) {
        answers.serve(
                Naming.class,
                AlertSink.Alerts.class,
                (shard, ask) -> new AlertSink.Alerts(Stream.of(Table.ALERTS, Table.WEAK_ALERTS)
                        .flatMap(table -> latest(shard, table, ask))
                        .toList()));
    }

    void find(Reads reads, Surroundings account, Inquiries.Moment moment, Consumer<Page> done) {
        long through = moment.alerts();
        long searched =
                Math.min(through - moment.cutoff().alerts(), (long) ListMerge.MAX_STEPS * archive.keys.shards());
        var naming = new Naming(account.centre().name(), through - searched, through);
        askAlertsOn(
                reads,
                account.transfers(),
                moment,
                own -> reads.askEveryShard(archive.keys.shards(), naming, parts -> {
                    var found = Stream.concat(own.stream(), parts.stream().flatMap(part -> part.alerts().stream()))
                            .distinct()
                            .sorted(Comparator.comparingLong(Alert::number).reversed())
                            .toList();
                    boolean foundAll = searched == through && account.listsAll();
                    exhibits.read(
                            reads,
                            found.stream().limit(MAX_LISTED).toList(),
                            listed ->
                                    done.accept(new Page(listed, searched, foundAll && listed.size() == found.size())));
                }));
    }

    /** Those that the transfers raised, and the latest strong ones that cite them. */
    private void askAlertsOn(
            Reads reads, List<TransferFile> transfers, Inquiries.Moment moment, Consumer<List<Alert>> then) {
        citingCases.find(reads, transfers.stream().map(TransferFile::asCited).toList(), moment.alerts(), found -> {
            var asks = found.citations().stream()
                    .filter(citation ->
                            citation.number() > moment.cutoff().alerts() && !OpenedCases.isId(citation.caseId()))
                    .map(citation -> new Archive.AlertOf(citation.caseId(), citation.number()))
                    .distinct()
                    .sorted(Comparator.comparingLong(Archive.AlertOf::number).reversed())
                    .limit(MAX_LISTED + 1);
            reads.<Archive.AlertOf, Alert>askAll(
                    asks.toList(),
                    ask -> AlertSink.shardOf(archive.keys, ask.caseId()),
                    ask -> ask,
                    citing -> archive.askAlerts(
                            reads,
                            transfers,
                            own -> then.accept(
                                    Stream.concat(own.stream(), citing.stream()).toList())));
        });
    }

    /** One more than is listed, to tell that there are more. */
    private Stream<Alert> latest(int shard, Table table, Naming ask) {
        var latest = new ArrayDeque<Alert>();
        archive.facts.scanNumbers(shard, table, FactKey.NONE, ask.after, ask.through, (_, value) -> {
            var alert = AlertSink.alertIn(value);
            if (alert.evidence().accounts().contains(ask.account)) {
                latest.add(alert);
            }
            if (latest.size() > MAX_LISTED + 1) {
                latest.remove();
            }
            return true;
        });
        return latest.stream();
    }
}
