package ringwatch.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.store.MemoryFacts;

class EarlierCitationsTest {
    private final Keys keys = new Keys(1, 1);
    private final MemoryFacts facts = new MemoryFacts();

    @Test
    void everyStoredAlertIsIndexedAlthoughAnEarlierTryEndedHalfWay() {
        var sink = new AlertSink(facts);
        var alerts = LongStream.rangeClosed(1, 25_000)
                .mapToObj(EarlierCitationsTest::ring)
                .toList();
        alerts.forEach(alert -> facts.write(sink.factsOf(0, alert.caseId(), alert)));
        alerts.subList(1, 100).forEach(alert -> facts.write(Citations.factsOf(keys, 0, alert.caseId(), alert)));

        new EarlierCitations(keys, facts).addTo(BitSet.valueOf(new long[] {1}));

        var index = new Citations(keys, facts);
        for (var alert : alerts) {
            var leg = new Citations.Cited(alert.evidence().transfers().getFirst(), alert.position() - 1);
            assertThat(index.of(0, leg, Long.MAX_VALUE, 9))
                    .extracting(Citations.Citation::caseId)
                    .containsExactly(alert.caseId());
        }
    }

    private static Alert ring(long number) {
        var legs = List.of(Name.of("leg" + number), Name.of("closing" + number));
        var evidence = new Evidence(Reason.RING, legs, List.of(Name.of("A" + number)), List.of(), 2 * number);
        return new Alert(number, legs.getLast(), 2 * number, 1, evidence, 2 * number, 1);
    }
}
