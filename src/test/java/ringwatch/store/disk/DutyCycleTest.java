package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DutyCycleTest {
    private static final long LONGER_THAN_A_TURN_NANOS = 2_000_000;

    @Test
    void workIsAskedAfterEachTurnWhetherItHasTimeAndNeverOnceItIsOver() {
        var asked = new AtomicInteger();

        DutyCycle.keep(() -> asked.incrementAndGet() < 2, () -> {
            workOneTurn();
            workOneTurn();
            workOneTurn();
        });
        workOneTurn();

        assertThat(asked).hasValue(3);
    }

    private static void workOneTurn() {
        for (long began = System.nanoTime(); System.nanoTime() - began < LONGER_THAN_A_TURN_NANOS; ) {
            Thread.onSpinWait();
        }
        DutyCycle.breathe();
    }
}
