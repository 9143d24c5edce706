package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairSharesTest {
    private static final Load.Demand CALM = new Load.Demand("calm", 15, 15, 15, 0);

    private final FairShares shares = new FairShares();

    /** By the number of their transfers alone, the calm bank is now the larger. */
    @Test
    void aBankIsSparedForAsLongAsAnotherIsHeldBackForItsSearches() {
        periods(100, CALM);
        periods(10, CALM, new Load.Demand("costly", 100, 100, 50, 500));

        periods(100, CALM, new Load.Demand("costly", 100, 100, 9, 90));

        assertThat(isWithin("calm")).isTrue();
        assertThat(isWithin("costly")).isFalse();
        assertThat(shares.sender("costly").weight).isGreaterThan(10);
    }

    @Test
    void aBankWhoseSearchesHaveEndedHasItsShareAgain() {
        periods(10, CALM, new Load.Demand("costly", 100, 100, 50, 500));

        periods(60, CALM, new Load.Demand("costly", 1, 1, 1, 0));

        assertThat(isWithin("costly")).isTrue();
    }

    @Test
    void whatTheSmallLeaveIsSharedEquallyByWorkHoweverOftenTheLargeSendAgain() {
        periods(
                200,
                CALM,
                new Load.Demand("pushing", 7000, 1000, 200, 0),
                new Load.Demand("costly", 500, 500, 50, 150));

        assertThat(shares.sender("calm").fittingPart).isEqualTo(1);
        assertThat(1000 * shares.sender("pushing").fittingPart).isCloseTo(180, within(5.0));
        assertThat(500 * shares.sender("costly").fittingPart).isCloseTo(45, within(2.0));
    }

    private boolean isWithin(String name) {
        return shares.sender(name).isWithinShare();
    }

    private void periods(int count, Load.Demand... demands) {
        for (int i = 0; i < count; i++) {
            shares.hear(List.of(demands));
            shares.endPeriod(Admission.PERIOD_NANOS, 1);
        }
    }
}
