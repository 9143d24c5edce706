package ringwatch.tools.generate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Reason;

final class EvasiveRingsTest {
    private static final int BLOCKS = 32;

    private final Meridian plain = new Meridian(11, 0.000_1);
    private final Meridian evasive = new Meridian(11, 0.000_1, true);
    private final List<Plant> rings = LongStream.range(0, BLOCKS)
            .mapToObj(block -> evasive.plants(block).getLast())
            .toList();

    @Test
    void eachIsARingAndPaddingWeakensOnlyTheSmallOrTheCrowded() {
        var judged = new Judged(evasive, BLOCKS * Meridian.BLOCK);

        assertThat(rings)
                .allMatch(ring -> judged.reasons(ring.liveIndexes().getLast()).contains(Reason.RING));
        var strong = rings.stream()
                .collect(groupingBy(
                        Plant::variety,
                        mapping(ring -> judged.isStrong(ring.liveIndexes().getLast(), Reason.RING), toList())));
        assertThat(strong).hasSize(10);
        assertThat(strong.get("padded with small decoys")).containsOnly(true);
        assertThat(strong.get("crowded at two accounts")).contains(false);
        assertThat(rings)
                .filteredOn(ring -> ring.variety().matches("padded (with large|at every).*"))
                .allMatch(ring -> judged.isStrong(ring.liveIndexes().getLast(), Reason.RING)
                        == evasive.liveLeg(ring.liveIndexes().getLast()).amountMinor() >= 50_000);
    }

    @Test
    void eachLastsOneToFourWeeks() {
        assertThat(rings).allSatisfy(ring -> {
            long micros = evasive.liveLeg(ring.liveIndexes().getLast()).timeMicros()
                    - evasive.liveLeg(ring.liveIndexes().getFirst()).timeMicros();
            assertThat(Duration.ofNanos(1_000 * micros)).isBetween(Duration.ofDays(7), Duration.ofDays(28));
        });
    }

    @Test
    void theyTakeThePlacesOfEverydayTransfersAndChangeNothingElse() {
        assertThat(LongStream.range(0, BLOCKS * Meridian.BLOCK))
                .allMatch(index -> evasive.live(index).equals(plain.live(index))
                        == (plain.isPlanted(index) || !evasive.isPlanted(index)));
    }
}
