package ringwatch.node.upgrade;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/**
 * Adds what earlier releases did not store beside their alerts, before a node serves its shards. The facts of an index's first alert
 * go in last, once all others are on disk, and so tell that the shard is done.
 */
public final class EarlierIndexes {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierIndexes.class);
    private static final int FACTS_PER_WRITE = 10_000;

    /** Of a table's alerts above a number, as far as they were raised while no later position than this was announced. */
    private record Index(
            Table table, long afterAlert, long announced, BiFunction<Integer, Alert, List<Fact>> factsOf) {}

    private record Page(List<Fact> facts, long lastAlert) {}

    private final Keys keys;
    private final FactStore facts;
    private final boolean mayHaveFormat4;
    private final List<Index> indexes = new ArrayList<>();

    /** While {@code savedBeforeFormat5} is negative, more alerts may yet come without mentions, so a reader must not find any before them. */
    public EarlierIndexes(Keys keys, FactStore facts, long forgottenAlerts, long savedBeforeFormat5) {
        this.keys = keys;
        this.facts = facts;
        BiFunction<Integer, Alert, List<Fact>> mentions = (shard, alert) -> Mentions.factsOf(keys, shard, alert);
        mayHaveFormat4 = savedBeforeFormat5 != 0;
        indexes.add(new Index(
                Table.ALERTS,
                0,
                Long.MAX_VALUE,
                (shard, alert) -> Citations.factsOf(keys, shard, alert.caseId(), alert)));
        if (savedBeforeFormat5 > 0) {
            indexes.add(new Index(Table.ALERTS, forgottenAlerts, savedBeforeFormat5, mentions));
            indexes.add(new Index(Table.WEAK_ALERTS, forgottenAlerts, savedBeforeFormat5, mentions));
        }
    }

    public void addTo(BitSet shards) {
        var firsts = new ArrayList<Fact>();
        shards.stream().forEach(shard -> {
            indexes.forEach(index -> firsts.addAll(addAllButFirst(shard, index)));
            if (mayHaveFormat4) {
                firsts.addAll(OpenedCases.tracesOn(keys, facts, shard).stream()
                        .filter(this::isMissing)
                        .toList());
            }
        });
        if (!firsts.isEmpty()) {
            facts.flush();
            facts.write(firsts);
        }
    }

    /** Gives the first alert's facts, unless the shard has them. */
    private List<Fact> addAllButFirst(int shard, Index index) {
        var first = page(shard, index, index.afterAlert, 1);
        if (first.facts.stream().noneMatch(this::isMissing)) {
            return List.of();
        }
        LOG.info("Indexing the {} of shard {}", index.table, shard);
        for (var page = first; !page.facts.isEmpty(); ) {
            page = page(shard, index, page.lastAlert, FACTS_PER_WRITE);
            facts.write(page.facts);
        }
        return first.facts;
    }

    private boolean isMissing(Fact fact) {
        return facts.get(fact.shard(), fact.table(), fact.key()) == null;
    }

    private Page page(int shard, Index index, long afterAlert, int wanted) {
        var page = new ArrayList<Fact>();
        long[] last = {afterAlert};
        facts.scanNumbers(shard, index.table, FactKey.NONE, afterAlert, Long.MAX_VALUE, (_, value) -> {
            var alert = AlertSink.alertIn(value);
            if (alert.announcedThrough() > index.announced) {
                return false;
            }
            page.addAll(index.factsOf.apply(shard, alert));
            last[0] = alert.number();
            return page.size() < wanted;
        });
        return new Page(page, last[0]);
    }
}
