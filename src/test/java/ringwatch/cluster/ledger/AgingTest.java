package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Retention;

class AgingTest {
    private static final long MINUTE = 60_000_000;

    @Test
    void afterAYearItHasFewMarksAndForgetsNothingEarlyAndLittleLate() {
        var aging = new Aging(Aging.State.FIRST);
        long minutes = Duration.ofDays(365).toMinutes();
        for (long minute = 0; minute <= minutes; minute++) {
            var progress = new Aging.Progress(Math.max(0, minute - 1), 0, 0);
            aging.onEntry(minute * MINUTE, minute == 0, () -> progress);
        }

        assertThat(aging.state().marks()).hasSizeLessThan(400);
        for (long kept = 1; kept < minutes / 2; kept += 1 + kept / 7) {
            var cutoff = aging.beyond(Cutoff.NONE, new Retention(kept * MINUTE, Retention.FOREVER), minutes + 1)
                    .orElseThrow();
            assertThat(minutes - cutoff.edges()).isBetween(kept, kept + kept / 16);
            assertThat(cutoff.records()).isZero();
        }
    }
}
