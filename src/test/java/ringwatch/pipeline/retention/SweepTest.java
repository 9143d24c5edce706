package ringwatch.pipeline.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.store.MemoryFacts;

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

    private void forgetTheAlertAndRecordsThrough(long position) {
        var sweep = new Sweep(facts, 1, Cutoff.NONE, new Cutoff(5, position, position, 0, 1, 0, 0));
        for (boolean hasMore = true; hasMore; ) {
            hasMore = sweep.step();
        }
    }
}
