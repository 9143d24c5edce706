package ringwatch.cluster.mesh;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SteadyClockTest {
    private long nowSeconds = 1_800_000_000;
    private long stepSeconds;
    private final SteadyClock clock =
            new SteadyClock(() -> SECONDS.toMicros(nowSeconds + stepSeconds), () -> SECONDS.toNanos(nowSeconds));

    @ParameterizedTest
    @CsvSource({"2, 2", "600, 600", "3600, 3600", "31536000, 3600"})
    void aStepForwardIsFollowedOnceItHasLastedAsLongOrAnHour(long step, long doubtSeconds) {
        stepTo(step);

        assertThat(aheadAfter(doubtSeconds - 1)).isZero();
        assertThat(aheadAfter(1)).isEqualTo(step);
    }

    @Test
    void aStepThatIsTakenBackIsDoubtedAnew() {
        for (int round = 0; round < 3; round++) {
            stepTo(60);
            assertThat(aheadAfter(59)).isZero();
            stepTo(0);
        }
    }

    @Test
    void aLargeStepGainsNothingFromASmallOneBeforeIt() {
        stepTo(10);
        assertThat(aheadAfter(9)).isZero();
        stepTo(600);

        assertThat(aheadAfter(500)).isEqualTo(10);
        assertThat(aheadAfter(100)).isEqualTo(600);
    }

    @Test
    void aStepBackIsFollowedAtOnceAndSoIsItsEnd() {
        stepTo(-600);
        assertThat(aheadAfter(0)).isEqualTo(-600);
        assertThat(aheadAfter(7200)).isEqualTo(-600);

        stepTo(0);
        assertThat(aheadAfter(0)).isZero();
    }

    private void stepTo(long seconds) {
        stepSeconds = seconds;
        var _ = clock.getAsLong();
    }

    private long aheadAfter(long seconds) {
        for (long i = 0; i < seconds; i++) {
            nowSeconds++;
            var _ = clock.getAsLong();
        }
        return MICROSECONDS.toSeconds(clock.getAsLong()) - nowSeconds;
    }
}
