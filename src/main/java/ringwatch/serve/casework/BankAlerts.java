package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.Direction;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * One bank's share of the strong alerts: those that name an account whose row had that bank when the transfer was judged, and the reports
 * whose money was traced to that bank. It has no index, since strong alerts are few enough to pass over.
 */
public final class BankAlerts {
    /** No bank can have this name. */
    static final String NO_BANK = " ";

    private static final int ALERTS_PER_STEP = 1000;

    private static final int MAX_UNFINISHED = 1024;
    private static final int MAX_ARRIVALS_AT_A_BANK = 100;

    /** All that the bank may see of an alert. The id is another for each bank, and tells nothing of the alert's number. */
    public record Item(long id, Reason kind, List<Name> accounts, List<Leg> legs) {}

    /** A cited transfer, as one of the bank's accounts saw it. */
    public record Leg(Name account, Direction direction, long amountMinor, long timeMicros) {}

    /** @param arrivalsAt the bank whose arrivals the alerts are to have, or empty for those of all */
    @WireId(746)
    record Scan(
            long through, Rank from, int wanted, @Since(7) String arrivalsAt) implements Question.Query<Hits> {}

    record Hit(Alert alert) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(alert.number());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    @WireId(747)
    record IsAt(Name account, String bank, long position) implements Question.Query<Boolean> {}

    private record Start(String bank, long after) {}

    private final Archive archive;

    /** How far searches had come without a find when their time was up. Owned by the query loop. */
    private final LinkedHashMap<Start, Long> unfinished = new LinkedHashMap<>();

    BankAlerts(Archive archive) {
        this.archive = archive;
    }

    /** For each bank, those that carried the most. What rests with the payer has not gone anywhere. */
    static List<Alert.Arrival> arrivalsOf(TransferFile reported, Trace trace, AccountBanks ofResting) {
        var origin = new Trace.Leg(reported.transfer(), reported.position(), reported.keptMinor(), 0);
        var counts = new HashMap<String, Integer>();
        return Stream.concat(Stream.of(origin), trace.legs().stream())
                .sorted(Comparator.comparingLong(Trace.Leg::tracedMinor).reversed())
                .map(Trace.Leg::transfer)
                .filter(leg -> !leg.payee().equals(origin.transfer().payer()))
                .flatMap(leg -> ofResting
                        .bankOf(leg.payee())
                        .map(bank -> new Alert.Arrival(bank, leg.payee(), leg.amountMinor(), leg.timeMicros()))
                        .stream())
                .filter(arrival -> counts.merge(arrival.bank(), 1, Integer::sum) <= MAX_ARRIVALS_AT_A_BANK)
                .toList();
    }

    /** What a {@link Scan} may ask for. */
    static String arrivalsAt(String bank, int format) {
        return format >= 7 ? bank : "";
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
                            Rank.of(FactKey.number(key)),
                            () -> Optional.of(new Hit(AlertSink.alertIn(
                                    value, bank -> ask.arrivalsAt.isEmpty() || bank.equals(ask.arrivalsAt))))));
            return new Hits(scan.items(), scan.next());
        });
        answers.serve(IsAt.class, Boolean.class, (_, ask) -> {
            var row = archive.reference.row(ask.account, ask.position);
            return row != null && ask.bank.equals(row.bank());
        });
    }

    /** The cursor is that of the feed of alerts. A page is empty only at the end, so a search that runs out of time gives none. */
    void page(
            Reads reads,
            String bank,
            String arrivalsAt,
            long after,
            int limit,
            Inquiries.Moment moment,
            BooleanSupplier timeIsUp,
            Consumer<Read<Results.Page<Item>>> done) {
        ifKept(after, moment, done, () -> {
            var start = new Start(bank, after);
            long passed = Math.clamp(
                    unfinished.getOrDefault(start, after), moment.cutoff().alerts(), moment.alerts());
            new Search(reads, start, arrivalsAt, moment.alerts(), limit, timeIsUp, done).step(passed);
        });
    }

    /** The hub's share, which is all. */
    void strong(
            Reads reads,
            String arrivalsAt,
            long after,
            int limit,
            Inquiries.Moment moment,
            Consumer<Read<Results.Page<Alert>>> done) {
        ifKept(
                after,
                moment,
                done,
                () -> gather(
                        reads,
                        arrivalsAt,
                        Math.max(after, moment.cutoff().alerts()),
                        moment.alerts(),
                        limit,
                        page -> done.accept(new Read.Found<>(page))));
    }

    private static <T> void ifKept(
            long after, Inquiries.Moment moment, Consumer<Read<Results.Page<T>>> done, Runnable then) {
        long forgotten = moment.cutoff().alerts();
        if (after > moment.alerts()) {
            done.accept(new Read.Missing<>());
        } else if (after != 0 && Math.max(0, after) < forgotten) {
            done.accept(new Read.Found<>(new Results.Page<>(List.of(), forgotten, true)));
        } else {
            then.run();
        }
    }

    private void gather(
            Reads reads, String arrivalsAt, long after, long through, int limit, Consumer<Results.Page<Alert>> then) {
        new ListMerge<Hit, Hits>(reads, limit, hits -> then.accept(hits.asPage(limit, through, Hit::alert)))
                .gather(
                        ListMerge.everyShard(
                                archive.keys, (from, wanted) -> new Scan(through, from, wanted, arrivalsAt)),
                        Rank.of(after + 1));
    }

    private final class Search {
        private final Reads reads;
        private final Start start;
        private final String arrivalsAt;
        private final long through;
        private final int limit;
        private final BooleanSupplier timeIsUp;
        private final Consumer<Read<Results.Page<Item>>> done;

        Search(
                Reads reads,
                Start start,
                String arrivalsAt,
                long through,
                int limit,
                BooleanSupplier timeIsUp,
                Consumer<Read<Results.Page<Item>>> done) {
            this.reads = reads;
            this.start = start;
            this.arrivalsAt = arrivalsAt;
            this.through = through;
            this.limit = limit;
            this.timeIsUp = timeIsUp;
            this.done = done;
        }

        private void passOver(long passed) {
            if (!timeIsUp.getAsBoolean()) {
                step(passed);
                return;
            }
            unfinished.putLast(start, Math.max(passed, unfinished.getOrDefault(start, passed)));
            if (unfinished.size() > MAX_UNFINISHED) {
                unfinished.pollFirstEntry();
            }
            done.accept(
                    new Read.Unavailable<>(
                            "Very many alerts of other banks follow this cursor. Ask again, and the search goes on from where it is"));
        }

        void step(long after) {
            gather(reads, arrivalsAt, after, through, ALERTS_PER_STEP, this::sift);
        }

        private void sift(Results.Page<Alert> all) {
            var asks =
                    all.items().stream().flatMap(this::questionsOf).distinct().toList();
            reads.<IsAt, Boolean>askAll(asks, ask -> archive.keys.shard(ask.account), ask -> ask, answers -> {
                var own = IntStream.range(0, asks.size())
                        .filter(answers::get)
                        .mapToObj(asks::get)
                        .collect(Collectors.toSet());
                var alerts = all.items().stream()
                        .filter(alert -> questionsOf(alert).anyMatch(own::contains)
                                || tracedIn(alert).findAny().isPresent())
                        .limit(limit)
                        .toList();
                if (alerts.isEmpty() && all.next() < through) {
                    passOver(all.next());
                    return;
                }
                long next = alerts.size() == limit ? alerts.getLast().number() : all.next();
                Exhibits.askCited(
                        archive,
                        reads,
                        alerts,
                        kept -> done.accept(new Read.Found<>(new Results.Page<>(
                                alerts.stream()
                                        .map(alert -> itemOf(alert, kept, own))
                                        .toList(),
                                next))));
            });
        }

        private Stream<IsAt> questionsOf(Alert alert) {
            return alert.evidence().accounts().stream().map(account -> new IsAt(account, start.bank, alert.position()));
        }

        private Stream<Leg> tracedIn(Alert alert) {
            return alert.arrivals().stream()
                    .filter(arrival -> arrival.bank().equals(start.bank))
                    .map(arrival ->
                            new Leg(arrival.account(), Direction.IN, arrival.amountMinor(), arrival.timeMicros()));
        }

        private Item itemOf(Alert alert, Exhibits.Kept kept, Set<IsAt> own) {
            var named =
                    questionsOf(alert).filter(own::contains).map(IsAt::account).toList();
            var cited = kept.of(alert, alert.cited())
                    .map(TransferFile::transfer)
                    .flatMap(leg -> Stream.of(
                            new Leg(leg.payer(), Direction.OUT, leg.amountMinor(), leg.timeMicros()),
                            new Leg(leg.payee(), Direction.IN, leg.amountMinor(), leg.timeMicros())))
                    .filter(leg -> named.contains(leg.account))
                    .toList();
            var accounts = Stream.concat(named.stream(), tracedIn(alert).map(Leg::account))
                    .distinct()
                    .toList();
            var legs = Stream.concat(cited.stream(), tracedIn(alert).filter(leg -> !cited.contains(leg)))
                    .sorted(Comparator.comparingLong(Leg::timeMicros))
                    .toList();
            long id = archive.keys.key(Name.of(alert.number() + " " + alert.madeAtMicros() + " " + start.bank));
            return new Item(id, alert.evidence().kind(), accounts, legs);
        }
    }
}
