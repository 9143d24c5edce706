package ringwatch.node.upgrade;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.model.Keys;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/**
 * Adds the {@link Citations} of the alerts that an earlier release stored, before a node serves its shards. Those of a
 * shard's first citing alert go in last, once all others are on disk, and so tell that the shard is done.
 */
public final class EarlierCitations {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierCitations.class);
    private static final int FACTS_PER_WRITE = 10_000;

    private record Page(List<Fact> facts, long lastAlert) {}

    private final Keys keys;
    private final FactStore facts;

    public EarlierCitations(Keys keys, FactStore facts) {
        this.keys = keys;
        this.facts = facts;
    }

    public void addTo(BitSet shards) {
        var firsts = new ArrayList<Fact>();
        shards.stream().forEach(shard -> {
            var page = page(shard, 0, 1);
            if (page.facts.stream().anyMatch(fact -> facts.get(shard, fact.table(), fact.key()) == null)) {
                LOG.info("Indexing the transfers that the alerts of shard {} cite", shard);
                firsts.addAll(page.facts);
                while (!page.facts.isEmpty()) {
                    page = page(shard, page.lastAlert, FACTS_PER_WRITE);
                    facts.write(page.facts);
                }
            }
        });
        if (!firsts.isEmpty()) {
            facts.flush();
            facts.write(firsts);
        }
    }

    private Page page(int shard, long afterAlert, int wanted) {
        var page = new ArrayList<Fact>();
        long[] last = {afterAlert};
        facts.scanNumbers(shard, Table.ALERTS, FactKey.NONE, afterAlert, Long.MAX_VALUE, (_, value) -> {
            var alert = AlertSink.alertIn(value);
            page.addAll(Citations.factsOf(keys, shard, alert.caseId(), alert));
            last[0] = alert.number();
            return page.size() < wanted;
        });
        return new Page(page, last[0]);
    }
}
