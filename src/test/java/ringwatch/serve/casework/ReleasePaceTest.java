package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

class ReleasePaceTest {
    private final ReleasePace pace = new ReleasePace();
    private long nowNanos;

    @Test
    void whileTransfersWaitABacklogGetsATenthAtMostAndThenAllThatIsSpare() {
        assertThat(releasedInASecond(0, true)).isLessThan(20);
        assertThat(releasedInASecond(0, true) + releasedInASecond(0, true)).isBetween(180, 220);
        assertThat(releasedInASecond(0, false) + releasedInASecond(0, false)).isGreaterThan(12_000);
    }

    @Test
    void aWriterThatLagsOrCausesRefusalsGetsOnlyASmallShareMoreHoweverLongThatLasts() {
        for (int second = 0; second < 5; second++) {
            assertThat(releasedInASecond(30, false)).isBetween(10, 20);
            assertThat(releasedInASecond(5, true)).isBetween(10, 20);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 30})
    void aShortLullOfAWriterThatCausesRefusalsLetsNoMoreThrough(int lagMillis) {
        releasedInASecond(lagMillis, true);
        releasedInASecond(lagMillis, true);

        assertThat(releasedInASecond(0, true)).isLessThan(20);
        assertThat(releasedInASecond(0, true) + releasedInASecond(0, true)).isBetween(180, 220);
    }

    /** The node decides 1,000 a second, and a batch takes 20 ms. */
    private int releasedInASecond(int lagMillis, boolean isRefusing) {
        int released = 0;
        for (int step = 0; step < 50; step++) {
            nowNanos += Nanos.millis(20);
            pace.observe(nowNanos, Nanos.millis(lagMillis), isRefusing, true, nowNanos / 1e6);
            int batch = pace.next();
            pace.onBegun(batch);
            released += batch;
        }
        return released;
    }
}
