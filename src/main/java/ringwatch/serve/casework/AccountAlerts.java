package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Finds an account's latest alerts: those in its {@link Mentions}, those of its own latest transfers, and the strong ones that cite those.
 * While a copy lacks that index for alerts of format 4, those are searched only at the end of the feed.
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

    @WireId(729)
    record Mentioning(Name account, long after, long through) implements Question.Query<Mentioned> {}

    /** @param coversAll whether the index has all of the shard's alerts in the range */
    record Mentioned(List<Alert> alerts, boolean coversAll) {}

    private final Archive archive;
    private final Exhibits exhibits;
    private final CitingCases citingCases;

    AccountAlerts(Archive archive, Exhibits exhibits, CitingCases citingCases) {
        this.archive = archive;
        this.exhibits = exhibits;
        this.citingCases = citingCases;
    }

    void serve(Answers answers) {
        answers.serve(Mentioning.class, Mentioned.class, this::mentioned);
        answers.serve(
                Naming.class,
                AlertSink.Alerts.class,
                (shard, ask) -> new AlertSink.Alerts(Stream.of(Table.ALERTS, Table.WEAK_ALERTS)
                        .flatMap(table -> latest(shard, table, ask))
                        .toList()));
    }

    void find(Reads reads, Surroundings account, Inquiries.Moment moment, Consumer<Page> done) {
        askAlertsOn(
                reads,
                account.transfers(),
                moment,
                own -> askNaming(reads, account.centre().name(), moment, (naming, searched) -> {
                    var found = Stream.concat(own.stream(), naming)
                            .distinct()
                            .sorted(Comparator.comparingLong(Alert::number).reversed())
                            .toList();
                    boolean foundAll = searched == moment.alerts() && account.listsAll();
                    exhibits.read(
                            reads,
                            found.stream().limit(MAX_LISTED).toList(),
                            listed ->
                                    done.accept(new Page(listed, searched, foundAll && listed.size() == found.size())));
                }));
    }

    /** Also gives how many alerts were searched. */
    private void askNaming(Reads reads, Name account, Inquiries.Moment moment, ObjLongConsumer<Stream<Alert>> then) {
        int shards = archive.keys.shards();
        long through = moment.alerts();
        long kept = through - moment.cutoff().alerts();
        long last = Math.min(kept, (long) ListMerge.MAX_STEPS * shards);
        Consumer<Stream<Alert>> withTheLast = indexed -> reads.askEveryShard(
                shards,
                new Naming(account, through - last, through),
                parts -> then.accept(
                        Stream.concat(indexed, parts.stream().flatMap(part -> part.alerts().stream())), last));
        reads.askEveryShard(shards, new Mentioning(account, through - kept, through), parts -> {
            var indexed = parts.stream().flatMap(part -> part.alerts.stream());
            if (parts.stream().allMatch(Mentioned::coversAll)) {
                then.accept(indexed, kept);
            } else {
                withTheLast.accept(indexed);
            }
        });
    }

    private Mentioned mentioned(int shard, Mentioning ask) {
        var byKey = Mentions.latest(
                        archive.facts, shard, archive.keys.key(ask.account), ask.after, ask.through, MAX_LISTED + 1)
                .stream()
                .flatMap(number -> first(shard, number - 1, number).stream())
                .toList();
        var byName = byKey.stream()
                .filter(alert -> alert.evidence().accounts().contains(ask.account))
                .toList();
        boolean beginsInTime = first(shard, ask.after, ask.through).stream()
                .allMatch(oldest -> Mentions.factsOf(archive.keys, shard, oldest).stream()
                        .anyMatch(fact -> archive.facts.get(shard, fact.table(), fact.key()) != null));
        return new Mentioned(byName, beginsInTime && byName.size() == byKey.size());
    }

    /** The first strong alert in a range, and the first weak one. */
    private List<Alert> first(int shard, long after, long through) {
        var found = new ArrayList<Alert>();
        for (var table : List.of(Table.ALERTS, Table.WEAK_ALERTS)) {
            archive.facts.scanNumbers(
                    shard, table, FactKey.NONE, after, through, (_, value) -> !found.add(AlertSink.alertIn(value)));
        }
        return found;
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
