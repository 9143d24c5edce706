package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.serve.casework.StopLists.Source;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Counts the strong alerts and the stopped transfers of a span of time. Nothing is stored for it, so it reads each of them, in rounds of one
 * bounded question for each shard and list.
 */
public final class Census {
    /** A new leader's clock can be behind the last one's, so the feeds are only nearly in the order of time. */
    private static final long SLACK_MICROS = 60_000_000;

    /** Few, since other queries wait behind a round, and the time is looked at only between two. */
    private static final int ITEMS_PER_QUESTION = 200;

    /** What has become of an alert, or of a stopped transfer. */
    public enum Fate {
        CONFIRMED,
        FALSE_ALARM,
        OPEN,
        RELEASED,
        REJECTED,
        WAITING,
        /** Its bank has told an outcome, and nobody resolved it here, or it has settled although it was rejected here. */
        TOLD
    }

    /** An alert, or a stopped transfer. Its bank is the prefix of its id. */
    public record Item(Fate fate, List<Reason> reasons, String bank, long amountMinor, long atMicros) {}

    /** From one time and before another, of one bank or of all. With {@code onlyWaiting} it costs only what waits. */
    public record Scope(String bank, long fromMicros, long toMicros, boolean onlyWaiting) {
        boolean has(Item item) {
            return fromMicros <= item.atMicros
                    && item.atMicros < toMicros
                    && (bank.isEmpty() || bank.equals(item.bank));
        }
    }

    /** It reads the alerts if it has no source. It finds its own start if it has none. */
    @WireId(752)
    record Scan(
            int shard,
            Scope scope,
            @Nullable Source source,
            long through,
            @Nullable Rank from) implements Question.Query<Part> {
        Scan at(Rank next) {
            return new Scan(shard, scope, source, through, next);
        }
    }

    record Part(List<Item> items, @Nullable Rank next) {}

    private final Archive archive;
    private final StopLists lists;

    Census(Archive archive, StopLists lists) {
        this.archive = archive;
        this.lists = lists;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Part.class, (shard, ask) -> {
            var items = new BoundedScan<Item>(ITEMS_PER_QUESTION);
            if (ask.source == null) {
                countAlerts(shard, ask, items);
            } else {
                countStops(shard, ask, ask.source, items);
            }
            return new Part(items.items(), items.next());
        });
    }

    /** @param oldThrough the last position that was saved before format 6 */
    List<Scan> firstRound(Scope scope, long oldThrough, Inquiries.Moment moment) {
        var round = new ArrayList<Scan>();
        for (int shard = 0; shard < archive.keys.shards(); shard++) {
            round.add(new Scan(shard, scope, Source.STOPPED, moment.rows(), null));
            if (oldThrough > 0) {
                round.add(new Scan(shard, scope, Source.TIMEOUTS, moment.rows(), null));
                round.add(new Scan(shard, scope, Source.ALERTED, oldThrough, null));
            }
            if (!scope.onlyWaiting) {
                round.add(new Scan(shard, scope, null, moment.alerts(), null));
            }
        }
        return round;
    }

    /** Gives the next round, which is empty at the end. */
    static void ask(Reads reads, List<Scan> round, Consumer<Item> count, Consumer<List<Scan>> then) {
        reads.<Scan, Part>askAll(round, Scan::shard, scan -> scan, parts -> {
            parts.forEach(part -> part.items.forEach(count));
            then.accept(IntStream.range(0, round.size())
                    .boxed()
                    .flatMap(i -> Optional.ofNullable(parts.get(i).next).map(round.get(i)::at).stream())
                    .toList());
        });
    }

    private void countStops(int shard, Scan ask, Source source, BoundedScan<Item> items) {
        ToLongFunction<Long> rowAt = micros ->
                lastBefore(shard, Table.ROW_FEED, row -> RowSink.rowIn(row).decidedAtMicros(), micros);
        long before =
                ask.from != null || ask.scope.onlyWaiting ? 0 : rowAt.applyAsLong(ask.scope.fromMicros - SLACK_MICROS);
        if (source != Source.STOPPED && before >= lists.firstListedRow(shard)) {
            return;
        }
        boolean byRow = source != Source.ALERTED;
        long through = byRow && !ask.scope.onlyWaiting
                ? Math.min(ask.through, rowAt.applyAsLong(ask.scope.toMicros + SLACK_MICROS))
                : ask.through;
        lists.once(
                shard,
                new StopLists.Wanted(source, ask.scope.bank, through),
                ask.scope.onlyWaiting,
                ask.from != null ? ask.from : Rank.of(byRow ? before + 1 : 0),
                items,
                (_, file) -> Optional.ofNullable(file.stored().row())
                        .map(row -> new Item(
                                fateOf(file),
                                row.reasons(),
                                Indexes.bankOf(row.id()),
                                file.transfer().amountMinor(),
                                row.decidedAtMicros()))
                        .filter(ask.scope::has));
    }

    private static Fate fateOf(TransferFile file) {
        return file.history()
                .resolution()
                .map(entry -> entry.action().verb() == Action.Verb.RELEASE ? Fate.RELEASED : Fate.REJECTED)
                .filter(fate -> fate == Fate.RELEASED || file.movement() != Movement.PAID)
                .orElse(file.isWaiting() ? Fate.WAITING : Fate.TOLD);
    }

    private void countAlerts(int shard, Scan ask, BoundedScan<Item> items) {
        long after = ask.from != null
                ? ask.from.major() - 1
                : lastBefore(
                        shard,
                        Table.ALERTS,
                        alert -> AlertSink.alertIn(alert).madeAtMicros(),
                        ask.scope.fromMicros - SLACK_MICROS);
        var histories = new HashMap<String, History>();
        archive.facts.scanNumbers(shard, Table.ALERTS, FactKey.NONE, after, ask.through, (_, value) -> {
            var alert = AlertSink.alertIn(value);
            return alert.madeAtMicros() - SLACK_MICROS < ask.scope.toMicros
                    && items.step(Rank.of(alert.number()), () -> {
                        var id = alert.caseId();
                        var history =
                                histories.computeIfAbsent(id, _ -> archive.history(Action.Target.CASE, Name.of(id)));
                        var fate = alert.number() > CaseState.closedThrough(archive, shard, id, history, ask.through)
                                ? Fate.OPEN
                                : history.confirmation()
                                                .filter(entry -> alert.number()
                                                        <= entry.action().alertsThrough())
                                                .isPresent()
                                        ? Fate.CONFIRMED
                                        : Fate.FALSE_ALARM;
                        return Optional.of(new Item(
                                        fate,
                                        List.of(alert.evidence().kind()),
                                        Indexes.bankOf(alert.transfer()),
                                        alert.amountMinor(),
                                        alert.madeAtMicros()))
                                .filter(ask.scope::has);
                    });
        });
    }

    /** The number of a feed's last item on this shard that is older than a time, or 0. It bisects. */
    private long lastBefore(int shard, Table feed, ToLongFunction<byte[]> timeOf, long micros) {
        long[] low = {0};
        for (long high = 1L << 48; low[0] < high; ) {
            long middle = (low[0] + high) / 2;
            archive.facts.scanNumbers(shard, feed, FactKey.NONE, middle, high, (key, value) -> {
                low[0] = timeOf.applyAsLong(value) < micros ? FactKey.number(key) : low[0];
                return false;
            });
            high = low[0] > middle ? high : middle;
        }
        return low[0];
    }
}
