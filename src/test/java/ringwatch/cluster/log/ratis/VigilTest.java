package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;

class VigilTest {
    private final Vigil vigil = new Vigil(0);

    @Test
    void onlyACommitThatIsNewsCountsAsASignOfLife() {
        vigil.onWord(1, 7, false, millis(10));
        vigil.onWord(1, 7, false, millis(100));

        assertThat(vigil.isQuiet(millis(29))).isFalse();
        assertThat(vigil.isQuiet(millis(30))).isTrue();
        assertThat(vigil.suspects(millis(109))).isFalse();
        assertThat(vigil.suspects(millis(110))).isTrue();
    }

    @Test
    void aLeaderWithNothingToCommitLivesByItsHeartbeats() {
        vigil.onWord(2, 7, true, millis(10));
        vigil.onWord(2, 7, true, millis(50));
        vigil.onWord(1, 7, true, millis(90));

        assertThat(vigil.suspects(millis(149))).isFalse();
        assertThat(vigil.suspects(millis(150))).isTrue();
    }

    @Test
    void aLeaderThatIsGoneIsSuspectedAtOnceAndTheNextIsNot() {
        vigil.onWord(1, 7, false, 0);
        vigil.onGone(1);
        assertThat(vigil.shouldBid(millis(1))).isTrue();

        vigil.onWord(2, 7, false, millis(20));
        vigil.onGone(1);
        assertThat(vigil.suspects(millis(21))).isFalse();
    }

    @Test
    void aStallDoublesThePatienceUntilItHasFaded() {
        vigil.onSignOfLife(millis(90));
        assertThat(vigil.suspects(millis(90 + 179))).isFalse();

        for (int at = 100; at <= 5000; at += 10) {
            vigil.onSignOfLife(millis(at));
        }
        assertThat(vigil.suspects(millis(5100))).isTrue();
    }

    @Test
    void aLongCutLeavesThePatienceAsItWas() {
        vigil.onSignOfLife(millis(5000));

        assertThat(vigil.suspects(millis(5100))).isTrue();
    }

    @Test
    void aMemberTakesNoEntryFromTheOldLeaderWhileItBacksAnother() {
        vigil.onWord(1, 7, false, 0);
        vigil.back(2, millis(100));

        assertThat(vigil.shuns(1, millis(110))).isTrue();
        assertThat(vigil.shuns(2, millis(110))).isFalse();
        assertThat(vigil.shuns(1, millis(130))).isFalse();
    }

    @Test
    void theWinnersEntriesAreTakenAlsoWhenItsHeartbeatComesFirst() {
        vigil.onWord(1, 7, false, 0);
        vigil.back(2, millis(100));
        vigil.onWord(2, 7, false, millis(110));

        assertThat(vigil.shuns(2, millis(111))).isFalse();
    }

    @Test
    void aMemberBacksNobodyWhileItTrustsTheLeaderAndThenOneAtATime() {
        assertThat(vigil.back(1, millis(99))).isFalse();

        assertThat(vigil.back(1, millis(100))).isTrue();
        assertThat(vigil.back(2, millis(110))).isFalse();
        assertThat(vigil.shouldBid(millis(110))).isFalse();
        assertThat(vigil.back(2, millis(130))).isTrue();
    }
}
