package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class RecentPastTest {
    @Test
    void itKnowsTheLastFiveSecondsHoweverLongItHasRunAndWhereverTheClockBegan() {
        var past = new RecentPast();
        long start = Long.MAX_VALUE - Nanos.seconds(7);
        assertThat(past.at(start)).isZero();

        for (long tenth = 1; tenth <= 300; tenth++) {
            long now = start + Nanos.millis(100 * tenth);
            past.note(now, tenth / 3);

            assertThat(past.at(now)).isEqualTo(tenth / 3);
            assertThat(past.at(now - Nanos.seconds(5))).isEqualTo(Math.max(0, tenth - 50) / 3);
        }
    }
}
