package ringwatch.tools.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Reason;

final class PlantsTest {
    private static final int BLOCKS = 54;

    private final Meridian meridian = new Meridian(11, 0.000_1);
    private final List<Plant> plants = LongStream.range(0, BLOCKS)
            .mapToObj(meridian::plants)
            .flatMap(List::stream)
            .toList();

    @Test
    void theOracleGivesEveryPlantWhatItDemands() {
        var judged = new Judged(meridian, BLOCKS * Meridian.BLOCK);

        assertThat(plants)
                .hasSize(4 * BLOCKS)
                .allSatisfy(plant -> assertThat(plant.demands())
                        .isNotEmpty()
                        .allMatch(demand ->
                                judged.reasons(demand.liveIndex()).contains(demand.reason()) == demand.holds()));
    }

    @Test
    void ringsComeInEveryLengthAndPaceAndThroughNoHubOneOrTwo() {
        var rings = shapes(Plant.Kind.RING);

        assertThat(rings.stream().map(shape -> shape.substring(0, 1)).distinct())
                .containsExactly("3", "4", "5", "6", "7", "8");
        assertThat(rings).filteredOn(shape -> shape.endsWith("hub")).hasSize(BLOCKS / 3);
        assertThat(rings)
                .filteredOn(shape -> shape.endsWith("both largest hubs"))
                .hasSize(BLOCKS / 3);
        assertThat(String.join(" ", rings)).contains("milliseconds apart", "minutes apart", "out of order");
    }

    @Test
    void nearMissesComeWithEveryFlaw() {
        assertThat(String.join(" ", shapes(Plant.Kind.NEAR_MISS)))
                .contains("too small", "too large", "same instant", "nine legs");
    }

    @Test
    void aRingIsOwedToWhicheverLegIsSavedLast() {
        var ring = new Plant(Plant.Kind.RING, "", "", List.of(1L, 2L, 3L));

        assertThat(ring.demands(Map.of(1L, 20L, 2L, 30L, 3L, 10L)::get))
                .containsExactly(new Plant.Demand(2, Reason.RING, true));
    }

    @Test
    void aChainWhoseLastLegOvertookIsOwedNothing() {
        var chain = new Plant(Plant.Kind.CHAIN, "", "", List.of(1L, 2L));

        assertThat(chain.demands(Map.of(1L, 20L, 2L, 10L)::get)).isEmpty();
    }

    private List<String> shapes(Plant.Kind kind) {
        return plants.stream()
                .filter(plant -> plant.kind() == kind)
                .map(Plant::shape)
                .toList();
    }
}
