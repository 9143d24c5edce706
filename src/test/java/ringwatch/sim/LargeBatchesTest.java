package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.casework.Sought;

/** What does not fit in one entry of the log. */
class LargeBatchesTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);

    @Test
    void aBatchThatDoesNotFitIsRefusedAndStopsNobody() {
        var flags = IntStream.range(0, 50_000)
                .mapToObj(i -> new Event.Flagged(Name.of("M".repeat(100) + i), Flag.MULE, false))
                .toArray(Event[]::new);

        assertThat(staff.save(null, flags)).isEqualTo(new Receipt.TooLarge());

        cluster.healAndCheck();
    }

    @Test
    void reportsThatDoNotFitTogetherAreAllSavedInParts() {
        var transfers = IntStream.range(0, 800)
                .mapToObj(i -> new Transfer(Name.of("T" + i), Name.of("A" + i), Name.of("B" + i), 1, 0, true, null))
                .toList();
        cluster.save(transfers);
        var lines = transfers.stream()
                .map(transfer -> new OutcomeRequest.Line(new Sought.ById(transfer.id()), null, "€".repeat(2000)))
                .toList();

        List<OutcomeRequest.Fate> fates =
                staff.await(then -> staff.keepTrying((host, node) -> Staff.tell(host, node, lines), _ -> true, then));

        assertThat(fates).hasSize(800).hasOnlyElementsOfType(OutcomeRequest.Fate.Reported.class);
    }
}
