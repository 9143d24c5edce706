package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

class BesideAnImportTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    /** At some of the delays, one notice covers both the chunk and the transfer. */
    @Test
    void aTransferBesideAnImportsLastChunkGetsItsAlertThoughNothingFollows() {
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(Name.of("M"), Flag.MULE, false)));
        for (int delay = 0; delay < 12; delay++) {
            var ring = cluster.openRing(3);

            importChunk(delay);
            cluster.runFor(ofMillis(delay));
            cluster.clients.submitOnce(cluster.leader(), List.of(ring.closingLeg()), _ -> {});
            cluster.runFor(ofSeconds(5));

            assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
        }
        cluster.healAndCheck();
    }

    /** Its first row gives the mule a new neighbour. */
    private void importChunk(int number) {
        var rows = IntStream.range(0, 2000)
                .mapToObj(row -> Name.of("H" + number + "-" + row))
                .<Event>map(id -> new Event.History(new Transfer(
                        id, id, Name.of(id.toString().endsWith("-0") ? "M" : "SHOP"), 100, 1, false, null)))
                .toList();
        cluster.clients.save(cluster.leader(), new Chunk("history", number), rows);
    }
}
