package ringwatch.pipeline.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Change;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.store.FactKey;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Table;

class SweepTest {
    private final Keys keys = new Keys(1, 1);
    private final MemoryFacts facts = new MemoryFacts();

    @Test
    void whatACaseFromAWeakAlertCitesIsKnownForAsLongAsItsTransferIsKept() {
        var leg = new Citations.Cited(Name.of("leg"), 2);
        var closing = Name.of("closing");
        var ring = new Evidence(Reason.RING, List.of(leg.id(), closing), List.of(Name.of("A")), List.of(), 3, true);
        facts.write(OpenedCases.factsOf(keys, 4, new Alert(1, closing, 3, 1, ring, 3, 1)));
        var citations = new Citations(keys, facts);

        forgetTheAlertAndRecordsThrough(1);
        assertThat(citations.of(0, leg, 1, 1)).hasSize(1);

        forgetTheAlertAndRecordsThrough(3);
        assertThat(citations.of(0, leg, 1, 1)).isEmpty();
    }

    @Test
    void aStopIsErasedWithItsTransferThoughManyMentionsLieBeforeIt() {
        var accounts =
                IntStream.range(0, 30_000).mapToObj(i -> Name.of("A" + i)).toList();
        var ring = new Evidence(Reason.RING, List.of(), accounts, List.of(), 3);
        facts.write(Mentions.factsOf(keys, 0, new Alert(1L << 30, Name.of("T"), 3, 1, ring, 3, 1)));
        for (long position = 1; position <= 3; position++) {
            var row = new Row(Name.of("north:T" + position), position, List.of(Reason.RING), 1, 0);
            facts.write(Indexes.ofStop(0, new Change.Decided(position, row), 6));
        }

        forgetTheAlertAndRecordsThrough(2);

        var kept = new ArrayList<Long>();
        for (var bank : List.of("", "north")) {
            facts.scan(
                    0,
                    Table.WORKLISTS,
                    new Indexes.Worklist.Stopped(bank).prefix(),
                    FactKey.NONE,
                    (_, value) -> kept.add(FactKey.number(value)));
        }
        assertThat(kept).containsExactly(3L, 3L);
    }

    private void forgetTheAlertAndRecordsThrough(long position) {
        var sweep = new Sweep(facts, 1, Cutoff.NONE, new Cutoff(5, position, position, 0, 1, 0, 0));
        for (boolean hasMore = true; hasMore; ) {
            hasMore = sweep.step();
        }
    }
}
