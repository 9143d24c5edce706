package ringwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class RushTest {
    private static final int NODES = 5;

    private final Rush rush = new Rush(7_000);
    private long nowNanos = Long.MAX_VALUE - Nanos.seconds(2);
    private long transfers = 1_000_000_000;

    @Test
    void beginsAtItsRateAndEndsOnlyWellBelowIt() {
        assertThat(isOnAfterASecondAt(34_000)).isFalse();
        assertThat(isOnAfterASecondAt(36_000)).isTrue();
        assertThat(isOnAfterASecondAt(29_000)).isTrue();
        assertThat(isOnAfterASecondAt(27_000)).isFalse();
        assertThat(isOnAfterASecondAt(34_000)).isFalse();
    }

    @Test
    void theTransfersBeforeAStartAreNoRush() {
        rush.tick(nowNanos, transfers, NODES);
        rush.tick(nowNanos + Nanos.seconds(1), transfers, NODES);

        assertThat(rush.isOn()).isFalse();
    }

    private boolean isOnAfterASecondAt(int rate) {
        for (int tick = 0; tick < 20; tick++) {
            nowNanos += Nanos.millis(50);
            transfers += rate / 20;
            rush.tick(nowNanos, transfers, NODES);
        }
        return rush.isOn();
    }
}
