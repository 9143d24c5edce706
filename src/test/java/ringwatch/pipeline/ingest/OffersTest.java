package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OffersTest {
    private static final int PER_PERIOD = 100;

    private final Offers offers = new Offers();
    private long nowNanos;

    @Test
    void aRateThatHasJustBecomeUsualStaysSoThroughAStall() {
        periods(100, 0);
        periods(22, PER_PERIOD);
        periods(4, 0);

        for (int i = 0; i < 20; i++) {
            periods(1, PER_PERIOD);
            assertThat(perPeriod()).isGreaterThan(0.99 * PER_PERIOD);
        }
    }

    @Test
    void aShortWaveNeverPassesForTheUsualRate() {
        periods(100, PER_PERIOD);
        periods(5, 20 * PER_PERIOD);

        for (int i = 0; i < 100; i++) {
            periods(1, PER_PERIOD);
            assertThat(perPeriod()).isLessThan(1.01 * PER_PERIOD);
        }
    }

    private double perPeriod() {
        return offers.usualPerNano() * Admission.PERIOD_NANOS;
    }

    private void periods(int count, int each) {
        for (int i = 0; i < count; i++) {
            nowNanos += Admission.PERIOD_NANOS;
            var demands = List.of(new Load.Demand("bank", each, each));
            offers.hear(new Load(QueueDelay.Waits.NONE, new AnswerTimes().summary(), each, each, demands, false));
            offers.endPeriod(nowNanos);
        }
    }
}
