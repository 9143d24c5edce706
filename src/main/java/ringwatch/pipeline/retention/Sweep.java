package ringwatch.pipeline.retention;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import ringwatch.base.model.Cutoff;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Ids;
import ringwatch.store.Table;

/** One pass that erases from every shard the facts that a cutoff forgets. It goes in short steps, and may be repeated. */
final class Sweep {
    private static final int FACTS_PER_STEP = 20_000;

    private final FactStore facts;
    private final int shards;
    private final Cutoff cutoff;
    private final List<Table> tables;
    private int part;
    private byte[] from = FactKey.NONE;

    Sweep(FactStore facts, int shards, Cutoff before, Cutoff cutoff) {
        boolean onlyEdges = before.records() == cutoff.records()
                && before.rows() == cutoff.rows()
                && before.alerts() == cutoff.alerts();
        this.tables = onlyEdges ? List.of(Table.SELF_PAYERS) : List.of(Table.values());
        this.facts = facts;
        this.shards = shards;
        this.cutoff = cutoff;
    }

    /** Returns whether there is more to do. */
    boolean step() {
        if (part == shards * tables.size()) {
            return facts.reclaim();
        }
        if (isDoneWith(part / tables.size(), tables.get(part % tables.size()))) {
            part++;
            from = FactKey.NONE;
        }
        return true;
    }

    private boolean isDoneWith(int shard, Table table) {
        long forgotten = Kept.forgottenThrough(table, cutoff);
        return switch (table) {
            case IDS -> eraseBelow(shard, table, Ids.lowestKept(cutoff));
            case TRANSFERS, ROWS, CASE_FEED -> eraseBelow(shard, table, FactKey.of(forgotten + 1));
            case TRANSFER_ALERTS, TRANSFER_WEAK_ALERTS, OUTCOMES ->
                eraseBelow(shard, table, FactKey.of(cutoff.records() + 1));
            case OUTCOME_FEED -> eraseAllButLast(shard, table, cutoff.records());
            case TIMEOUTS -> eraseResults(shard, table, FactKey::number);
            case ROW_FEED ->
                eraseResults(shard, table, row -> RowSink.rowIn(row).position());
            case ALERTS, WEAK_ALERTS ->
                eraseResults(shard, table, alert -> AlertSink.alertIn(alert).position());
            case CASE_ALERTS, CITATIONS -> eraseWithAlerts(shard, table);
            case OPENED_ALERTS -> eraseBelow(shard, table, FactKey.of(cutoff.alerts() + 1));
            case SELF_PAYERS, STRAY_IDS, ALIASES ->
                eraseEach(shard, table, fact -> FactKey.number(fact.key()) <= forgotten);
            case WORKLISTS -> eraseListed(shard);
            case REFERENCE, ACTIONS, COUNTRIES, RULES, NUMBERINGS, CHANGES -> true;
        };
    }

    /** A range that is erased slows reads for a while, so none is erased in vain. */
    private boolean eraseBelow(int shard, Table table, byte[] end) {
        var first = page(shard, table, FactKey.NONE, 1);
        if (!first.isEmpty() && Arrays.compareUnsigned(first.getFirst().key(), end) < 0) {
            facts.eraseBelow(shard, table, end);
        }
        return true;
    }

    /**
     * Rows and alerts are not in the order of positions, so one that has left its feed may belong to a transfer that is kept.
     * It stays for as long as that, and so for as long as any transfer that it cites.
     */
    private boolean eraseResults(int shard, Table table, ToLongFunction<byte[]> positionIn) {
        long forgotten = Kept.forgottenThrough(table, cutoff);
        int[] passed = {0};
        facts.scan(shard, table, FactKey.NONE, from, (key, value) -> {
            if (FactKey.number(key) > forgotten || positionIn.applyAsLong(value) > cutoff.records()) {
                return false;
            }
            from = FactKey.after(key);
            return ++passed[0] < FACTS_PER_STEP;
        });
        return passed[0] < FACTS_PER_STEP && eraseBelow(shard, table, from);
    }

    /** Positions have gaps, so only the last one that is forgotten can tell a reader that it has missed any. */
    private boolean eraseAllButLast(int shard, Table table, long through) {
        var forgotten = page(shard, table, from, FACTS_PER_STEP).stream()
                .map(FactStore.Fact::key)
                .takeWhile(key -> FactKey.number(key) <= through)
                .toList();
        from = forgotten.isEmpty() ? from : forgotten.getLast();
        return forgotten.size() < FACTS_PER_STEP && eraseBelow(shard, table, from);
    }

    /** The alerts themselves have been erased by now: tables are swept in their stored order, which cannot change. */
    private boolean eraseWithAlerts(int shard, Table table) {
        long firstKept = page(shard, Table.ALERTS, FactKey.NONE, 1).stream()
                .mapToLong(alert -> FactKey.number(alert.key()))
                .findFirst()
                .orElse(Long.MAX_VALUE);
        long erased = Math.min(cutoff.alerts(), firstKept - 1);
        // The alert of a case that an analyst opened is weak, and so not among those.
        return eraseEach(
                shard,
                table,
                fact -> FactKey.number(fact.key()) <= erased
                        && (table != Table.CITATIONS || Citations.positionIn(fact.value()) <= cutoff.records()));
    }

    /** It jumps over the mentions that are kept, which are most of the table. */
    private boolean eraseListed(int shard) {
        // The first byte is the kind of list.
        var stops = Arrays.copyOf(new Indexes.Worklist.Stopped("").prefix(), 1);
        if (Arrays.compareUnsigned(from, Mentions.keyBeyond(cutoff.alerts())) >= 0
                && Arrays.compareUnsigned(from, stops) < 0) {
            from = stops;
        }
        return eraseEach(shard, Table.WORKLISTS, fact -> Indexes.isForgotten(fact, cutoff));
    }

    private boolean eraseEach(int shard, Table table, Predicate<FactStore.Fact> isForgotten) {
        var page = page(shard, table, from, FACTS_PER_STEP);
        if (!page.isEmpty()) {
            facts.erase(page.stream().filter(isForgotten).toList());
            from = FactKey.after(page.getLast().key());
        }
        return page.size() < FACTS_PER_STEP;
    }

    private List<FactStore.Fact> page(int shard, Table table, byte[] start, int limit) {
        var page = new ArrayList<FactStore.Fact>();
        facts.scan(
                shard,
                table,
                FactKey.NONE,
                start,
                (key, value) -> page.add(new FactStore.Fact(shard, table, key, value)) && page.size() < limit);
        return page;
    }
}
