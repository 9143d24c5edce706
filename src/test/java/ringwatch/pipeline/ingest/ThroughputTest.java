package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class ThroughputTest {
    private static final int PER_PERIOD = 100;

    private final Throughput throughput = new Throughput(Nanos.seconds(25));

    @Test
    void aRateThatHasJustLastedIsRememberedThroughAStall() {
        periods(100, 0);
        periods(22, PER_PERIOD);
        periods(4, 0);

        assertThat(throughput.speed()).isLessThan(0.25);
        for (int i = 0; i < 20; i++) {
            periods(1, PER_PERIOD);
            assertThat(throughput.in(Admission.PERIOD_NANOS)).isGreaterThan(0.99 * PER_PERIOD);
        }
    }

    @Test
    void aShortWaveDoesNotPassForALastingRate() {
        periods(100, PER_PERIOD);
        periods(5, 20 * PER_PERIOD);

        for (int i = 0; i < 100; i++) {
            periods(1, PER_PERIOD);
            assertThat(throughput.in(Admission.PERIOD_NANOS)).isLessThan(1.01 * PER_PERIOD);
        }
    }

    private void periods(int count, int each) {
        for (int i = 0; i < count; i++) {
            throughput.endPeriod(each);
        }
    }
}
