package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.node.machine.KernelCounts.CoreTime;

class StealMeterTest {
    private final StealMeter meter = new StealMeter();
    private CoreTime time = new CoreTime(9000, 7000);

    @Test
    void whatWasStolenBeforeTheNodeStartedDoesNotCount() {
        runFor(1, 1.5, 0);

        assertThat(meter.percent()).isZero();
    }

    @Test
    void itFollowsTheHostWithinSeconds() {
        runFor(3, 1.5, 0.9);
        assertThat(meter.percent()).isBetween(50, 60);

        runFor(3, 1.5, 0);
        assertThat(meter.percent()).isLessThan(10);
    }

    @Test
    void aLittleStealOnAnIdleMachineIsLittle() {
        runFor(5, 0.02, 0.04);

        assertThat(meter.percent()).isLessThan(10);
    }

    private void runFor(int seconds, double busyCores, double stolenCores) {
        double period = StealMeter.PERIOD_NANOS / 1e9;
        for (int i = 0; i < seconds / period; i++) {
            time = new CoreTime(time.busySeconds() + period * busyCores, time.stolenSeconds() + period * stolenCores);
            meter.note(time);
        }
    }
}
