package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
            aging.onEntry(entry(minute * MINUTE), minute == 0, () -> progress);
        }

        assertThat(aging.state().marks()).hasSizeLessThan(400);
        for (long kept = 1; kept < minutes / 2; kept += 1 + kept / 7) {
            var cutoff = aging.beyond(Cutoff.NONE, new Retention(kept * MINUTE, Retention.FOREVER), minutes + 1, 5)
                    .orElseThrow();
            assertThat(minutes - cutoff.edges()).isBetween(kept, kept + kept / 16);
            assertThat(cutoff.records()).isZero();
        }
    }

    @Test
    void anEntryAgesByItsLeadersUptimeAndOneOfAnOlderReleaseByItsWallClock() {
        var aging = new Aging(Aging.State.FIRST);
        aging.onEntry(entry(7 * MINUTE), true, () -> Aging.Progress.NONE);
        aging.onEntry(entry(60 * MINUTE), false, () -> Aging.Progress.NONE);
        aging.onEntry(entry(61 * MINUTE, new Proposal.Uptime(500, true)), true, () -> Aging.Progress.NONE);
        aging.onEntry(entry(62 * MINUTE, new Proposal.Uptime(503, true)), false, () -> Aging.Progress.NONE);

        assertThat(aging.state().clockMicros()).isEqualTo(2 * MINUTE + 3);
    }

    private static Envelope.Opened entry(long wallMicros, Proposal... proposals) {
        return new Envelope.Opened(1, 1, wallMicros, List.of(proposals), 0);
    }
}
