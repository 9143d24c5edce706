package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FairSharesTest {
    private final FairShares shares = new FairShares();
    private long nowNanos;

    /** By the number of their transfers alone, the calm bank is now the larger. */
    @Test
    void aBankIsSparedForAsLongAsAnotherIsRationedForItsHardSearches() {
        periods(100, false, new Load.Demand("costly", 0, 0), 0);
        periods(10, true, new Load.Demand("costly", 100, 50), 100);

        periods(100, true, new Load.Demand("costly", 100, 9), 5);

        assertThat(shares.isWithin(shares.sender("calm"))).isTrue();
    }

    @Test
    void aBankWhoseHardSearchesHaveEndedHasItsShareAgain() {
        periods(10, true, new Load.Demand("costly", 100, 50), 100);

        periods(60, true, new Load.Demand("costly", 1, 1), 0);

        assertThat(shares.isWithin(shares.sender("costly"))).isTrue();
    }

    private void periods(int count, boolean isRationing, Load.Demand costly, int hardSearches) {
        for (int i = 0; i < count; i++) {
            nowNanos += Admission.PERIOD_NANOS;
            var demands = List.of(new Load.Demand("calm", 15, 15), costly);
            shares.hear(new Load(QueueDelay.Waits.NONE, new AnswerTimes().summary(), 15, 0, demands, false));
            shares.findDear(Map.of("costly", hardSearches), isRationing, nowNanos);
            shares.fade(Admission.PERIOD_NANOS, isRationing);
            shares.divide(nowNanos);
        }
    }
}
