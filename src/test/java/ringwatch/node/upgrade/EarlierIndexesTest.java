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
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.store.MemoryFacts;

class EarlierIndexesTest {
    private final Keys keys = new Keys(1, 1);
    private final MemoryFacts facts = new MemoryFacts();

    @Test
    void everyStoredAlertIsIndexedAlthoughAnEarlierTryEndedHalfWay() {
        var sink = new AlertSink(facts);
        var alerts = LongStream.rangeClosed(1, 25_000)
                .mapToObj(EarlierIndexesTest::ring)
                .toList();
        alerts.forEach(alert -> facts.write(sink.factsOf(0, alert.caseId(), alert)));
        alerts.subList(1, 100).forEach(alert -> facts.write(Citations.factsOf(keys, 0, alert.caseId(), alert)));

        new EarlierIndexes(keys, facts, 0, 0).addTo(BitSet.valueOf(new long[] {1}));

        var index = new Citations(keys, facts);
        for (var alert : alerts) {
            var leg = new Citations.Cited(alert.evidence().transfers().getFirst(), alert.position() - 1);
            assertThat(index.of(0, leg, Long.MAX_VALUE, 9))
                    .extracting(Citations.Citation::caseId)
                    .containsExactly(alert.caseId());
        }
    }

    @Test
    void aCaseThatWasOpenedInFormat4GetsItsTrace() {
        facts.write(OpenedCases.factsOf(keys, 9, ring(3)));

        new EarlierIndexes(keys, facts, 0, 9).addTo(BitSet.valueOf(new long[] {1}));

        var trace = OpenedCases.traceOf(keys, 9, 3);
        assertThat(facts.get(0, trace.table(), trace.key())).isNotNull();
    }

    @Test
    void alertsGetTheirMentionsOnlyOnceFormat4HasEnded() {
        facts.write(AlertSink.factsOfWeak(0, ring(1)));
        var shard = BitSet.valueOf(new long[] {1});
        long account = keys.key(Name.of("A1"));

        new EarlierIndexes(keys, facts, 0, -1).addTo(shard);
        assertThat(Mentions.latest(facts, 0, account, 0, 1, 9)).isEmpty();

        new EarlierIndexes(keys, facts, 0, 2).addTo(shard);
        assertThat(Mentions.latest(facts, 0, account, 0, 1, 9)).containsExactly(1L);
    }

    private static Alert ring(long number) {
        var legs = List.of(Name.of("leg" + number), Name.of("closing" + number));
        var evidence = new Evidence(Reason.RING, legs, List.of(Name.of("A" + number)), List.of(), 2 * number);
        return new Alert(number, legs.getLast(), 2 * number, 1, evidence, 2 * number, 1);
    }
}
