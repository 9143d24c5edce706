package ringwatch.pipeline.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class CopyPaceTest {
    private static final int PAGE_BYTES = 200_000;

    private final CopyPace pace = new CopyPace(0);
    private long nowNanos;
    private long transfers;
    private double bytesPerSecond;

    @Test
    void withoutLiveTrafficItTakesAllThatItCan() {
        rebuildFor(1, 0, _ -> 0);

        assertThat(rebuildFor(1, 0, _ -> 0)).isEqualTo(1000.0 * PAGE_BYTES);
    }

    @Test
    void itBeginsSlowlyAndSpeedsUpWhileChecksTakeNoLonger() {
        assertThat(rebuildFor(1, 10, _ -> 40)).isLessThan(1.5 * CopyPace.LEAST);
        rebuildFor(7, 10, _ -> 40);

        assertThat(rebuildFor(1, 10, _ -> 40)).isGreaterThan(100e6);
    }

    @Test
    void itStaysAboutWhereChecksBeginToWait() {
        DoubleUnaryOperator crowdedAbove30 = rate -> 40 + Math.max(0, rate - 30e6) / 0.2e6;
        rebuildFor(10, 10, crowdedAbove30);

        assertThat(rebuildFor(300, 10, crowdedAbove30)).isBetween(18e6, 30e6);
    }

    @Test
    void itGoesOnHoweverSlowTheChecksAre() {
        rebuildFor(20, 10, _ -> 40);
        rebuildFor(5, 10, _ -> 400);

        assertThat(rebuildFor(10, 10, _ -> 400)).isBetween(0.9 * CopyPace.LEAST, 1.1 * CopyPace.LEAST);
    }

    /** Asks for a page each millisecond, and returns the bytes that it got in a second. */
    private double rebuildFor(int seconds, int transfersPerMilli, DoubleUnaryOperator owedMillisAtRate) {
        double bytes = 0;
        for (int milli = 0; milli < 1000 * seconds; milli++) {
            nowNanos += Nanos.millis(1);
            transfers += transfersPerMilli;
            pace.tick(
                    nowNanos,
                    (int) (transfersPerMilli * owedMillisAtRate.applyAsDouble(bytesPerSecond)),
                    transfers,
                    true);
            bytesPerSecond *= 0.99;
            if (pace.takeTurn(nowNanos)) {
                pace.onPage(PAGE_BYTES);
                bytes += PAGE_BYTES;
                bytesPerSecond += 10.0 * PAGE_BYTES;
            }
        }
        return bytes / seconds;
    }
}
