package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SaveTimesTest {
    @Test
    void findsEachPositionsStretchInAnyOrderAndForgetsTheOldest() {
        var times = new SaveTimes();
        assertThat(times.microsOf(1)).isEqualTo(SaveTimes.UNKNOWN);
        for (int stretch = 1; stretch <= 10_000; stretch++) {
            times.add(10L * stretch, stretch);
        }

        assertThat(LongStream.of(100_009, 60_000, 99_999, 60_009, 60_010, 50_000)
                        .map(times::microsOf))
                .containsExactly(10_000L, 6_000L, 9_999L, 6_000L, 6_001L, SaveTimes.UNKNOWN);
    }
}
