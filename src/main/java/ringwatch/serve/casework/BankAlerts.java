package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.serve.query.Results;
import ringwatch.store.Direction;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * One bank's share of the strong alerts: those that name an account whose row had that bank when the transfer was judged. Nothing is
 * stored for it, since strong alerts are few enough to pass over.
 */
public final class BankAlerts {
    private static final int ALERTS_PER_STEP = 1000;

    /** After so many a page ends, even if it is empty. */
    private static final int MAX_STEPS = 10;

    /** All that the bank may see of an alert. The id is another for each bank, and tells nothing of the alert's number. */
    public record Item(long id, Reason kind, List<Name> accounts, List<Leg> legs) {}

    /** A cited transfer, as one of the bank's accounts saw it. */
    public record Leg(Name account, Direction direction, long amountMinor, long timeMicros) {}

    @WireId(746)
    record Scan(long through, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(Alert alert) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(alert.number());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    @WireId(747)
    record IsAt(Name account, String bank, long position) implements Question.Query<Boolean> {}

    private final Archive archive;

    BankAlerts(Archive archive) {
        this.archive = archive;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, (shard, ask) -> {
            var scan = new BoundedScan<Hit>(ask.wanted);
            archive.facts.scanNumbers(
                    shard,
                    Table.ALERTS,
                    FactKey.NONE,
                    ask.from.major() - 1,
                    ask.through,
                    (key, value) -> scan.step(
                            Rank.of(FactKey.number(key)), () -> Optional.of(new Hit(AlertSink.alertIn(value)))));
            return new Hits(scan.items(), scan.next());
        });
        answers.serve(IsAt.class, Boolean.class, (_, ask) -> {
            var row = archive.reference.row(ask.account, ask.position);
            return row != null && ask.bank.equals(row.bank());
        });
    }

    /** The cursor is that of the feed of alerts. */
    void page(Reads reads, String bank, long after, long through, int limit, Consumer<Results.Page<Item>> done) {
        new Search(reads, bank, through, limit, done).step(after, MAX_STEPS);
    }

    private final class Search {
        private final Reads reads;
        private final String bank;
        private final long through;
        private final int limit;
        private final Consumer<Results.Page<Item>> done;

        Search(Reads reads, String bank, long through, int limit, Consumer<Results.Page<Item>> done) {
            this.reads = reads;
            this.bank = bank;
            this.through = through;
            this.limit = limit;
            this.done = done;
        }

        void step(long after, int stepsLeft) {
            new ListMerge<Hit, Hits>(
                            reads,
                            ALERTS_PER_STEP,
                            hits -> sift(hits.asPage(ALERTS_PER_STEP, through, Hit::alert), stepsLeft))
                    .gather(
                            ListMerge.everyShard(archive.keys, (from, wanted) -> new Scan(through, from, wanted)),
                            Rank.of(after + 1));
        }

        private void sift(Results.Page<Alert> all, int stepsLeft) {
            var asks =
                    all.items().stream().flatMap(this::questionsOf).distinct().toList();
            reads.<IsAt, Boolean>askAll(asks, ask -> archive.keys.shard(ask.account), ask -> ask, answers -> {
                var own = IntStream.range(0, asks.size())
                        .filter(answers::get)
                        .mapToObj(asks::get)
                        .collect(Collectors.toSet());
                var alerts = all.items().stream()
                        .filter(alert -> questionsOf(alert).anyMatch(own::contains))
                        .limit(limit)
                        .toList();
                if (alerts.isEmpty() && all.next() < through && stepsLeft > 1) {
                    step(all.next(), stepsLeft - 1);
                    return;
                }
                long next = alerts.size() == limit ? alerts.getLast().number() : all.next();
                Exhibits.askCited(
                        archive,
                        reads,
                        alerts,
                        kept -> done.accept(new Results.Page<>(
                                alerts.stream()
                                        .map(alert -> itemOf(alert, kept, own))
                                        .toList(),
                                next)));
            });
        }

        private Stream<IsAt> questionsOf(Alert alert) {
            return alert.evidence().accounts().stream().map(account -> new IsAt(account, bank, alert.position()));
        }

        private Item itemOf(Alert alert, Exhibits.Kept kept, Set<IsAt> own) {
            var accounts = questionsOf(alert)
                    .filter(own::contains)
                    .map(IsAt::account)
                    .distinct()
                    .toList();
            var legs = kept.of(alert, alert.cited())
                    .map(TransferFile::transfer)
                    .sorted(Comparator.comparingLong(Transfer::timeMicros))
                    .flatMap(leg -> Stream.of(
                            new Leg(leg.payer(), Direction.OUT, leg.amountMinor(), leg.timeMicros()),
                            new Leg(leg.payee(), Direction.IN, leg.amountMinor(), leg.timeMicros())))
                    .filter(leg -> accounts.contains(leg.account))
                    .toList();
            long id = archive.keys.key(Name.of(alert.number() + " " + alert.madeAtMicros() + " " + bank));
            return new Item(id, alert.evidence().kind(), accounts, legs);
        }
    }
}
