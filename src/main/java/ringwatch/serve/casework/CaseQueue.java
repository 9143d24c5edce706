package ringwatch.serve.casework;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Lists cases. The indexes hold alerts, and a case stands where the first of its open alerts that passes the filter does.
 * So a new alert moves a case, or brings a closed one back, without anything being rewritten.
 */
public final class CaseQueue {
    /** There are no reverse scans, so the newest come from a stretch of the feed with about this many on each shard. */
    private static final int STRETCH_PER_SHARD = 64;

    /** Most closed cases have no waiting transfer, so many are asked for to find a few. */
    private static final int MIN_CLOSED_PER_QUESTION = 100;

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

    /** The reasons and the amount are those of an alert. They do not narrow the last three views. */
    public record Filter(View view, List<Reason> reasons, long minAmountMinor, String asker) {}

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
    record RowOf(String caseId, long number, boolean orLarger, long through) implements Question.Query<Row> {}

    private final Archive archive;
    private final WaitingTransfers waiting;

    CaseQueue(Archive archive) {
        this.archive = archive;
        this.waiting = new WaitingTransfers(archive);
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, (shard, scan) -> new Scanner(shard, scan).run());
        answers.serve(RowOf.class, Row.class, this::row);
    }

    private Row row(int shard, RowOf ask) {
        var alert = archive.alert(shard, ask.caseId, ask.number);
        if (ask.orLarger) {
            for (long number : archive.alertNumbers(shard, ask.caseId, ask.number, ask.through, CaseState.MAX_COUNT)) {
                var later = archive.alert(shard, ask.caseId, number);
                alert = later.amountMinor() > alert.amountMinor() ? later : alert;
            }
        }
        return new Row(CaseState.read(archive, shard, ask.caseId, ask.through), alert);
    }

    void list(Reads reads, Filter filter, long through, int limit, Consumer<Listing<Row>> done) {
        // Each reason has an index by value of its own, so that a rare one is not buried under the common ones.
        var filters = filter.view == View.LARGEST
                ? filter.reasons.stream().map(one -> new Filter(filter.view, List.of(one), filter.minAmountMinor, ""))
                : Stream.of(filter);
        var sources = filters.flatMap(
                        part -> ListMerge.<Hits>everyShard(
                                archive.keys, (from, wanted) -> new Scan(part, through, from, wanted))
                                .stream())
                .toList();
        var search = waiting.new Search(reads, through);
        boolean byLargest = filter.view == View.MINE || filter.view == View.CLOSED;
        new ListMerge<Hit, Hits>(
                        reads,
                        limit,
                        filter.view == View.UNRESOLVED ? search::sift : (hits, then) -> then.accept(hits),
                        hits -> reads.<Hit, Row>askAll(
                                hits.items(),
                                hit -> AlertSink.shardOf(archive.keys, hit.caseId),
                                hit -> new RowOf(hit.caseId, hit.number, byLargest, through),
                                rows -> done.accept(
                                        new Listing<>(rows, hits.gaveUpAt() == null && search.isComplete()))))
                .gather(sources, Rank.FIRST);
    }

    /** Answers one question. */
    private final class Scanner {
        private final int shard;
        private final Scan scan;
        private final BoundedScan<Hit> boundedScan;

        /** For each case met so far, the number up to which its alerts are passed over. */
        private final Map<String, Long> passedThrough = new HashMap<>();

        Scanner(int shard, Scan scan) {
            this.shard = shard;
            this.scan = scan;
            this.boundedScan = new BoundedScan<>(
                    scan.filter.view == View.UNRESOLVED ? Math.max(scan.wanted, MIN_CLOSED_PER_QUESTION) : scan.wanted);
        }

        Hits run() {
            switch (scan.filter.view) {
                case LARGEST -> largest();
                case OLDEST ->
                    archive.alerts(
                            shard,
                            Math.max(0, scan.from.major() - 1),
                            scan.through,
                            alert -> step(Rank.of(alert.number()), alert));
                case NEWEST -> newest();
                case MINE, CLOSED, UNRESOLVED -> worked();
            }
            return new Hits(boundedScan.items(), boundedScan.next());
        }

        private void largest() {
            var prefix = new Indexes.Worklist.ByValue(scan.filter.reasons.getFirst()).prefix();
            var from = FactKey.of(FactKey.of(prefix, scan.from.major()), scan.from.minor());
            archive.facts.scan(shard, Table.WORKLISTS, prefix, from, (key, value) -> {
                var rank = new Rank(ByteBuffer.wrap(key).getLong(prefix.length), FactKey.number(key));
                return Indexes.falling(rank.major()) >= scan.filter.minAmountMinor
                        && boundedScan.step(rank, () -> ifOpen(rank, new String(value, UTF_8), rank.minor()));
            });
        }

        /** Weak alerts leave gaps of any length, so a stretch grows while it has few and shrinks if it has too many. */
        private void newest() {
            long stretch = (long) STRETCH_PER_SHARD * archive.keys.shards();
            long end = Math.min(scan.through, Indexes.falling(scan.from.major()));
            // Moving on to a stretch is a step too, so a shard with few alerts is not searched without end.
            while (end > 0 && boundedScan.step(Rank.of(Indexes.falling(end)), Optional::empty)) {
                var alerts = new ArrayList<Alert>();
                archive.alerts(
                        shard,
                        Math.max(0, end - stretch),
                        end,
                        alert -> alerts.add(alert) && alerts.size() < ListMerge.MAX_STEPS);
                if (alerts.size() == ListMerge.MAX_STEPS) {
                    stretch /= 4;
                    continue;
                }
                for (var alert : alerts.reversed()) {
                    if (!step(Rank.of(Indexes.falling(alert.number())), alert)) {
                        return;
                    }
                }
                end -= stretch;
                stretch *= alerts.size() < STRETCH_PER_SHARD ? 2 : 1;
            }
        }

        private void worked() {
            var prefix = new Indexes.Worklist.Worked().prefix();
            archive.facts.scan(shard, Table.WORKLISTS, prefix, FactKey.of(prefix, scan.from.major()), (key, value) -> {
                var rank = Rank.of(FactKey.number(key));
                return boundedScan.step(rank, () -> ifInView(rank, new Name(value).toString()));
            });
        }

        private boolean step(Rank rank, Alert alert) {
            boolean passes = alert.amountMinor() >= scan.filter.minAmountMinor
                    && scan.filter.reasons.contains(alert.evidence().kind());
            return boundedScan.step(
                    rank,
                    () -> passes
                            ? ifOpen(
                                    rank,
                                    alert.evidence().weak() ? OpenedCases.idOf(alert) : alert.caseId(),
                                    alert.number())
                            : Optional.empty());
        }

        private Optional<Hit> ifOpen(Rank rank, String caseId, long number) {
            long passed = passedThrough.computeIfAbsent(
                    caseId, _ -> closedThrough(caseId, archive.history(Action.Target.CASE, Name.of(caseId))));
            boolean isUnopened = OpenedCases.isId(caseId)
                    && OpenedCases.alertOf(archive.facts, shard, caseId).isEmpty();
            if (number <= passed || number > scan.through || isUnopened) {
                return Optional.empty();
            }
            passedThrough.put(caseId, Long.MAX_VALUE);
            return Optional.of(new Hit(rank, caseId, number));
        }

        private long closedThrough(String caseId, History history) {
            return CaseState.closedThrough(archive, shard, caseId, history, scan.through);
        }

        private Optional<Hit> ifInView(Rank rank, String caseId) {
            var history = archive.history(Action.Target.CASE, Name.of(caseId));
            long closed = closedThrough(caseId, history);
            var open = archive.alertNumbers(shard, caseId, closed, scan.through, 1);
            boolean inView = scan.filter.view == View.MINE
                    ? history.owner().equals(Optional.of(scan.filter.asker))
                    : open.isEmpty();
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
}
