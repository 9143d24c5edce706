package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        detector.onGone(1, millis(1));
        assertThat(detector.shouldBid(millis(1))).isTrue();

        detector.onWord(2, 7, false, millis(20));
        detector.onGone(1, millis(20));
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
    void aMemberThatWasHeldUpBacksAnotherOnlyAgainstAMuteLeader() {
        detector.onWord(1, 7, false, 0);
        detector.onTick(millis(110));
        assertThat(detector.shouldBid(millis(110))).isFalse();
        assertThat(detector.back(2, millis(110))).isTrue();

        detector.onTick(millis(220));
        detector.onWord(1, 7, false, millis(220));
        assertThat(detector.back(2, millis(220))).isFalse();
    }

    @Test
    void aMemberThatWasHeldUpBidsOnceItsLogProvesTheLongest() {
        detector.onWord(1, 7, false, 0);
        detector.onWeakerBid(millis(30));
        assertThat(detector.shouldBid(millis(30))).isFalse();

        detector.onTick(millis(110));
        detector.onWeakerBid(millis(110));
        assertThat(detector.shouldBid(millis(110))).isTrue();

        detector.onWord(1, 7, false, millis(120));
        assertThat(detector.shouldBid(millis(120))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"10, false, 100", "20, false, 140", "10, true, 140"})
    void aStarvedMemberBidsLateAndSoDoesOneThatRunsChecks(int tickMillis, boolean runsChecks, int bidsAfterMillis) {
        detector.setRunsChecks(runsChecks);
        for (int at = tickMillis; at <= 3000; at += tickMillis) {
            detector.onTick(millis(at));
            detector.onWord(1, at, false, millis(at));
        }

        assertThat(detector.shouldBid(millis(3000 + bidsAfterMillis - 1))).isFalse();
        assertThat(detector.shouldBid(millis(3000 + bidsAfterMillis))).isTrue();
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
        detector.onWord(0, -1, false, millis(90));
        assertThat(detector.back(1, millis(99))).isFalse();

        assertThat(detector.back(1, millis(100))).isTrue();
        assertThat(detector.back(2, millis(110))).isFalse();
        assertThat(detector.shouldBid(millis(110))).isFalse();
        assertThat(detector.back(2, millis(130))).isTrue();
    }
}
