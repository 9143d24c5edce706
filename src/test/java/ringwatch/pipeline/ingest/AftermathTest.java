package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class AftermathTest {
    private static final int USUAL = 3000;
    private static final int MOST = 4500;

    private final Aftermath aftermath = new Aftermath();

    @Test
    void itLastsTwiceAsLongAsTheFloodEvenIfSheddingPauses() {
        pass(10, USUAL, false, false);
        pass(20, MOST, true, true);

        pass(1, MOST, false, false);
        pass(30, MOST, true, false);
        assertThat(aftermath.isOn()).isTrue();

        pass(9, MOST, true, false);
        assertThat(aftermath.isOn()).isFalse();
    }

    @Test
    void itNeverHoldsTheClusterNearItsUsualRate() {
        pass(10, USUAL, false, false);
        pass(20, MOST, true, true);

        pass(1, USUAL * 6 / 5, true, false);

        assertThat(aftermath.isOn()).isFalse();
    }

    @Test
    void theResendsAfterAStallLeaveNone() {
        pass(10, USUAL, false, false);

        pass(2, MOST, true, true);

        assertThat(aftermath.isOn()).isFalse();
    }

    @Test
    void itEndsWithTheBacklogThoughTheClusterWasIdleBefore() {
        pass(10, 0, false, false);
        pass(20, MOST, true, true);

        pass(1, USUAL, true, false);

        assertThat(aftermath.isOn()).isFalse();
    }

    private void pass(int seconds, int decided, boolean isShedding, boolean isFlooded) {
        for (long nanos = 0; nanos < Nanos.seconds(seconds); nanos += Admission.PERIOD_NANOS) {
            aftermath.endPeriod(decided, isShedding, isFlooded);
        }
    }
}
