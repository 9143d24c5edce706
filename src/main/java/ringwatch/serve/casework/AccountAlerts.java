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
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Finds an account's latest alerts. Nothing stored leads from an account to an alert: weak ones are so many that such an index
 * would burden the writers. So it takes the alerts of the account's own latest transfers, and searches the end of the feed for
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

    AccountAlerts(Archive archive, Exhibits exhibits) {
        this.archive = archive;
        this.exhibits = exhibits;
    }

    void serve(Answers answers) {
        answers.serve(
                Naming.class,
                AlertSink.Alerts.class,
                (shard, ask) -> new AlertSink.Alerts(Stream.of(Table.ALERTS, Table.WEAK_ALERTS)
                        .flatMap(table -> latest(shard, table, ask))
                        .toList()));
    }

    void find(Reads reads, Surroundings account, long through, Consumer<Page> done) {
        long searched = Math.min(through, (long) ListMerge.MAX_STEPS * archive.keys.shards());
        var naming = new Naming(account.centre().name(), through - searched, through);
        archive.askAlerts(
                reads,
                account.transfers(),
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
