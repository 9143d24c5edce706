package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;

class TimingsTest {
    private static final int HOME = 0;
    private static final int OTHER = 1;

    private final Timings timings = new Timings();

    @Test
    void otherCopiesAreTimedRarelyUntilHomeIsSlowerThanTheHomesOfOtherGroups() {
        timings.onReply(OTHER, millis(5), 0, 0);
        replyFromAllHomes(millis(5), millis(500));

        assertThat(timings.isStale(OTHER, HOME, millis(500))).isFalse();
        assertThat(timings.isStale(OTHER, HOME, millis(3000))).isTrue();

        replyFromAllHomes(millis(25), millis(510));

        assertThat(timings.isStale(OTHER, HOME, millis(510))).isTrue();
    }

    @Test
    void aBusyLinksWaitForPacketsSendsNoQuestionToAnIdleOne() {
        for (int millis = 0; millis < 2000; millis++) {
            timings.onReply(HOME, millis(3 + millis % 16), millis(millis % 16), millis(millis));
            timings.onReply(OTHER, millis(2), 0, millis(millis));

            assertThat(timings.choose(HOME, OTHER, OTHER, millis(millis))).isEqualTo(HOME);
        }
        assertThat(timings.usualNanos()).isGreaterThan(millis(6));
    }

    private void replyFromAllHomes(long homesTripNanos, long now) {
        timings.onReply(HOME, homesTripNanos, 0, now);
        for (int home = 3; home < 30; home += 3) {
            timings.onReply(home, millis(5), 0, now);
        }
    }
}
