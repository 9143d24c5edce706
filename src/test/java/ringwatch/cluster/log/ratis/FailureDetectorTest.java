package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final FailureDetector detector = new FailureDetector(new Timers(), 0);

    @Test
    void onlyACommitThatIsNewsCountsAsASignOfLife() {
        detector.onWord(1, 7, false, millis(10));
        detector.onWord(1, 7, false, millis(100));

        assertThat(detector.isQuiet(millis(29))).isFalse();
        assertThat(detector.isQuiet(millis(30))).isTrue();
        assertThat(detector.suspects(millis(109))).isFalse();
        assertThat(detector.suspects(millis(110))).isTrue();
    }

    @Test
    void aLeaderWithNothingToCommitLivesByItsHeartbeats() {
        detector.onWord(2, 7, true, millis(10));
        detector.onWord(2, 7, true, millis(50));
        detector.onWord(1, 7, true, millis(90));

        assertThat(detector.suspects(millis(149))).isFalse();
        assertThat(detector.suspects(millis(150))).isTrue();
    }

    @Test
    void aLeaderThatIsGoneIsSuspectedAtOnceAndTheNextIsNot() {
        detector.onWord(1, 7, false, 0);
        detector.onGone(1);
        assertThat(detector.shouldBid(millis(1))).isTrue();

        detector.onWord(2, 7, false, millis(20));
        detector.onGone(1);
        assertThat(detector.suspects(millis(21))).isFalse();
    }

    @Test
    void aStallDoublesThePatienceUntilItHasFaded() {
        detector.onSignOfLife(millis(90));
        assertThat(detector.suspects(millis(90 + 179))).isFalse();

        for (int at = 100; at <= 5000; at += 10) {
            detector.onSignOfLife(millis(at));
        }
        assertThat(detector.suspects(millis(5100))).isTrue();
    }

    @Test
    void aLongCutLeavesThePatienceAsItWas() {
        detector.onSignOfLife(millis(5000));

        assertThat(detector.suspects(millis(5100))).isTrue();
    }

    @Test
    void aMemberTakesNoEntryFromTheOldLeaderWhileItBacksAnother() {
        detector.onWord(1, 7, false, 0);
        detector.back(2, millis(100));

        assertThat(detector.shuns(1, millis(110))).isTrue();
        assertThat(detector.shuns(2, millis(110))).isFalse();
        assertThat(detector.shuns(1, millis(130))).isFalse();
    }

    @Test
    void theWinnersEntriesAreTakenAlsoWhenItsHeartbeatComesFirst() {
        detector.onWord(1, 7, false, 0);
        detector.back(2, millis(100));
        detector.onWord(2, 7, false, millis(110));

        assertThat(detector.shuns(2, millis(111))).isFalse();
    }

    @Test
    void aMemberBacksNobodyWhileItTrustsTheLeaderAndThenOneAtATime() {
        assertThat(detector.back(1, millis(99))).isFalse();

        assertThat(detector.back(1, millis(100))).isTrue();
        assertThat(detector.back(2, millis(110))).isFalse();
        assertThat(detector.shouldBid(millis(110))).isFalse();
        assertThat(detector.back(2, millis(130))).isTrue();
    }
}
