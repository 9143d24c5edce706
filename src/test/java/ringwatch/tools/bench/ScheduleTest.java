package ringwatch.tools.bench;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.tools.generate.Share;

final class ScheduleTest {
    @Test
    void theRateRisesThroughTheWarmUpAndThenStays() {
        var schedule = new Schedule(0, Share.WHOLE, 1_000, 1, ofSeconds(10), ofSeconds(60));

        assertThat(schedule.turns()).isEqualTo(65_000);
        assertThat(schedule.dueNanos(1_250)).isEqualTo(5_000_000_000L);
        assertThat(schedule.dueNanos(schedule.firstMeasuredTurn())).isEqualTo(10_000_000_000L);
        assertThat(schedule.dueNanos(64_000)).isEqualTo(69_000_000_000L);
    }

    @Test
    void theLinesOfOneRequestAreDueTogether() {
        var schedule = new Schedule(0, Share.WHOLE, 1_000, 100, ofSeconds(0), ofSeconds(1));

        assertThat(schedule.dueNanos(199)).isEqualTo(schedule.dueNanos(100)).isEqualTo(100_000_000);
    }

    @Test
    void threeClientsSendEachTransferOnceAndKnowTheirOwn() {
        var sent = new ArrayList<Long>();
        for (int client = 1; client <= 3; client++) {
            var schedule = new Schedule(7, new Share(client, 3), 3_000, 1, ofSeconds(0), ofSeconds(2));
            IntStream.range(0, schedule.turns()).forEach(turn -> sent.add(schedule.liveIndex(turn)));

            assertThat(LongStream.range(0, 20_000).filter(index -> schedule.turn(index) >= 0))
                    .hasSize(2_000)
                    .allMatch(index -> schedule.liveIndex(schedule.turn(index)) == index);
            assertThat(schedule.endBlock()).isEqualTo(13);
        }
        assertThat(sent.stream().sorted())
                .isEqualTo(LongStream.range(7_000, 13_000).boxed().toList());
    }

    @Test
    void theSearchEndsWithinATenthBelowTheLimit() {
        assertThat(RateSearch.highest(1_000, rate -> rate <= 23_456)).isBetween(21_324L, 23_456L);
        assertThat(RateSearch.highest(1_000, rate -> rate <= 77)).isBetween(70L, 77L);
        assertThat(RateSearch.highest(1_000, _ -> false)).isZero();
    }
}
