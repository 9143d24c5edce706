package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Lists cases. The indexes hold alerts, and a case stands where the first of its open alerts that passes the filter does.
 * So a new alert moves a case, or brings a closed one back, without anything being rewritten.
 */
public final class CaseQueue {
    /** Most closed cases have no waiting transfer, so many are asked for to find a few. */
    private static final int MIN_CLOSED_PER_QUESTION = 100;

    /** Of one case, to tell whether it belongs on a page. */
    private static final int MAX_ALERTS_READ = 10_000;

    /** Which cases, and in what order. */
    public enum View {
        LARGEST,
        OLDEST,
        NEWEST,
        /** Those that the asker has taken, the last taken first. */
        MINE,
        /** The last closed first. */
        CLOSED,
        /** Closed, but with a transfer that is neither released nor rejected. The last closed first. */
        UNRESOLVED
    }

    /** The reasons and the amount are those of an alert. They do not narrow the last three views. The paying bank does, unless it is empty. */
    public record Filter(
            View view,
            List<Reason> reasons,
            long minAmountMinor,
            String asker,
            @Since(6) String bank) {

        boolean passes(Alert alert) {
            return alert.amountMinor() >= minAmountMinor
                    && reasons.contains(alert.evidence().kind())
                    && isOfBank(alert);
        }

        boolean isOfBank(Alert alert) {
            return CaseQueue.isOfBank(alert, bank);
        }

        boolean goesByAlerts() {
            return view == View.LARGEST || view == View.OLDEST || view == View.NEWEST;
        }
    }

    /** A case, and the alert that it is listed for. */
    public record Row(CaseState state, Alert alert) {}

    @WireId(700)
    record Scan(Filter filter, long through, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(Rank rank, String caseId, long number) implements ListMerge.Item {
        @Override
        public Object identity() {
            return caseId;
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    @WireId(701)
    record RowOf(
            String caseId,
            long number,
            boolean orLarger,
            long through,
            @Since(7) String bank) implements Question.Query<Row> {}

    @WireId(751)
    record Belongs(String caseId, Filter filter, Rank start, long through) implements Question.Query<Boolean> {}

    private final Archive archive;
    final WaitingTransfers waiting;
    private final ShardMemory<PassedAlerts> passedAlerts;

    /** Among the actions on cases, those whose case nobody had when it was passed. Taking it lists it anew, so they stay true. */
    private final ShardMemory<Runs<Long>> unowned;

    CaseQueue(Archive archive, Supplier<Object> holdings) {
        this.unowned = new ShardMemory<>(holdings, _ -> new Runs<>());
        this.passedAlerts = new ShardMemory<>(holdings, shard -> new PassedAlerts(archive, shard));
        this.archive = archive;
        this.waiting = new WaitingTransfers(archive);
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
        answers.serve(RowOf.class, Row.class, this::row);
        answers.serve(Belongs.class, Boolean.class, this::belongs);
    }

    void onChanged(String caseId) {
        passedAlerts.of(AlertSink.shardOf(archive.keys, caseId)).onChanged(caseId);
    }

    private static boolean isOfBank(Alert alert, String bank) {
        return bank.isEmpty() || bank.equals(Indexes.bankOf(alert.transfer()));
    }

    /** A case can be in a view for another bank's alert. It is then shown with the next of the bank that was asked for, or else its first. */
    private Row row(int shard, RowOf ask) {
        var listed = archive.alert(shard, ask.caseId, ask.number);
        var candidates = Stream.concat(
                        Stream.of(listed),
                        ask.orLarger || !isOfBank(listed, ask.bank)
                                ? alerts(shard, ask.caseId, ask.number, ask.through, CaseState.MAX_COUNT)
                                : Stream.of())
                .filter(alert -> isOfBank(alert, ask.bank));
        var shown = (ask.orLarger
                        ? candidates.max(Comparator.comparingLong(Alert::amountMinor))
                        : candidates.findFirst())
                .or(() -> alerts(shard, ask.caseId, 0, ask.through, MAX_ALERTS_READ)
                        .filter(alert -> isOfBank(alert, ask.bank))
                        .findFirst());
        return new Row(CaseState.read(archive, shard, ask.caseId, ask.through), shown.orElse(listed));
    }

    private Stream<Alert> alerts(int shard, String caseId, long after, long through, int most) {
        return archive.alertNumbers(shard, caseId, after, through, most).stream()
                .map(number -> archive.alert(shard, caseId, number));
    }

    /** A case has many entries in an index, so one from a page's start on may be of a case that an earlier page had. */
    private boolean belongs(int shard, Belongs ask) {
        var filter = ask.filter;
        var history = archive.history(Action.Target.CASE, Name.of(ask.caseId));
        Function<Long, Stream<Alert>> alertsAbove =
                after -> alerts(shard, ask.caseId, after, ask.through, MAX_ALERTS_READ);
        if (filter.goesByAlerts()) {
            long closed = CaseState.closedThrough(archive, shard, ask.caseId, history, ask.through);
            return alertsAbove
                    .apply(filter.view == View.NEWEST ? Math.max(closed, Indexes.falling(ask.start.major())) : closed)
                    .noneMatch(alert -> filter.passes(alert)
                            && PassedAlerts.rankIn(filter.view, alert).compareTo(ask.start) < 0);
        }
        return history.entries().stream()
                        .filter(entry -> Indexes.isWork(entry.action()))
                        .noneMatch(entry -> Indexes.falling(entry.position()) < ask.start.major())
                && (filter.bank.isEmpty() || alertsAbove.apply(0L).anyMatch(filter::isOfBank));
    }

    void list(Reads reads, Filter filter, Rank start, long through, int limit, Consumer<Listing<Row>> done) {
        // Each reason has an index by value of its own, so that a rare one is not buried under the common ones.
        var filters = filter.view == View.LARGEST
                ? filter.reasons.stream()
                        .map(one -> new Filter(filter.view, List.of(one), filter.minAmountMinor, "", filter.bank))
                : Stream.of(filter);
        var sources = filters.flatMap(
                        part -> ListMerge.<Hits>everyShard(
                                archive.keys, (from, wanted) -> new Scan(part, through, from, wanted))
                                .stream())
                .toList();
        var search = waiting.new Search(reads, through);
        boolean byLargest = filter.view == View.MINE || filter.view == View.CLOSED;
        ListMerge.Sieve<Hit> ofView = filter.view == View.UNRESOLVED ? search::sift : (hits, then) -> then.accept(hits);
        ListMerge.Sieve<Hit> ofPage = (hits, then) -> reads.<Hit, Boolean>askAll(
                hits,
                hit -> AlertSink.shardOf(archive.keys, hit.caseId),
                hit -> new Belongs(hit.caseId, filter, start, through),
                belongs -> ofView.sift(
                        IntStream.range(0, hits.size())
                                .filter(belongs::get)
                                .mapToObj(hits::get)
                                .toList(),
                        then));
        boolean allBelong = start.equals(Rank.FIRST) && (filter.bank.isEmpty() || filter.goesByAlerts());
        new ListMerge<Hit, Hits>(reads, limit + 1, allBelong ? ofView : ofPage, hits -> {
                    var listed = hits.asListing(limit);
                    reads.<Hit, Row>askAll(
                            listed.items(),
                            hit -> AlertSink.shardOf(archive.keys, hit.caseId),
                            hit -> new RowOf(hit.caseId, hit.number, byLargest, through, filter.bank),
                            rows -> done.accept(
                                    search.isComplete()
                                            ? new Listing<>(rows, listed.complete(), listed.next())
                                            : new Listing<>(rows, false, start)));
                })
                .gather(sources, start);
    }

    private Hits scan(int shard, Scan scan) {
        var view = scan.filter.view;
        var hits = new BoundedScan<Hit>(
                view == View.UNRESOLVED ? Math.max(scan.wanted, MIN_CLOSED_PER_QUESTION) : scan.wanted);
        switch (view) {
            case LARGEST, OLDEST, NEWEST ->
                passedAlerts
                        .of(shard)
                        .lend(
                                scan.filter,
                                scan.through,
                                passed -> new OpenAlertScan(archive, shard, scan, passed, hits).run());
            case MINE -> scanWorked(shard, scan, unowned.of(shard), hits);
            case CLOSED, UNRESOLVED -> scanWorked(shard, scan, new Runs<>(), hits);
        }
        return new Hits(hits.items(), hits.next());
    }

    /** Seeks again after each run that it can jump over. New actions come in front, so no run begins before the first. */
    private void scanWorked(int shard, Scan scan, Runs<Long> runs, BoundedScan<Hit> hits) {
        var prefix = new Indexes.Worklist.Worked().prefix();
        long[] after = {Long.MAX_VALUE};
        boolean[] jumped = {true};
        for (long from = scan.from.major(); jumped[0]; from = after[0] + 1) {
            jumped[0] = false;
            archive.facts.scan(shard, Table.WORKLISTS, prefix, FactKey.of(prefix, from), (key, value) -> {
                long number = FactKey.number(key);
                long start = Math.min(after[0], number - 1);
                runs.add(start, number - 1);
                boolean looked = hits.step(Rank.of(number), () -> {
                    var history = archive.history(Action.Target.CASE, new Name(value));
                    if (history.owner().isEmpty()) {
                        runs.add(start, number);
                    }
                    return ifInView(shard, scan, Rank.of(number), new Name(value).toString(), history);
                });
                after[0] = runs.skip(number);
                jumped[0] = looked && after[0] > number;
                return looked && !jumped[0];
            });
        }
    }

    private Optional<Hit> ifInView(int shard, Scan scan, Rank rank, String caseId, History history) {
        long closed = CaseState.closedThrough(archive, shard, caseId, history, scan.through);
        var open = archive.alertNumbers(shard, caseId, closed, scan.through, 1);
        boolean inView =
                scan.filter.view == View.MINE ? history.owner().equals(Optional.of(scan.filter.asker)) : open.isEmpty();
        if (!inView) {
            return Optional.empty();
        }
        if (scan.filter.view == View.UNRESOLVED) {
            // No alert of the case is above this number.
            return Optional.of(new Hit(rank, caseId, closed));
        }
        var shown = open.isEmpty() ? archive.alertNumbers(shard, caseId, 0, scan.through, 1) : open;
        return shown.stream().findFirst().map(number -> new Hit(rank, caseId, number));
    }
}
