package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnTimeoutsTest {
    private final OwnTimeouts own = new OwnTimeouts();

    @Test
    void aNodeThatTimesOutFarMoreThanTheOthersLetsLessInUntilThatEnds() {
        passFiveSeconds(10, 0.01);
        assertThat(own.partOfLimit()).isBetween(0.15, 0.25);

        passFiveSeconds(0, 0.01);
        assertThat(own.partOfLimit()).isOne();
    }

    @Test
    void timeoutsThatAllHaveCutNoNode() {
        passFiveSeconds(30, 0.3);

        assertThat(own.partOfLimit()).isOne();
    }

    private void passFiveSeconds(int latePercent, double lateShareOfAll) {
        for (int period = 0; period < 100; period++) {
            own.endPeriod(100, latePercent, lateShareOfAll);
        }
    }
}
