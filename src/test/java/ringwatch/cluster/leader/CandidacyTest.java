package ringwatch.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.leader.Candidacy.Leader;
import ringwatch.cluster.leader.LeaderPoll.Opinion;

/** Every node says that its batches would come back much sooner under this member. */
class CandidacyTest {
    private static final int NODES = 9;
    private static final long NEVER = 60_000;

    @ParameterizedTest
    @CsvSource({
        // A light load makes a move free, and urgent only if transfers time out.
        "3000, 20, false, 1, 1500",
        "3000, 40, true, 1, 375",
        // Such trips time out 2, 11 and 100 percent.
        "30000, 20, false, 1, 1380",
        "30000, 25, false, 1, 250",
        "30000, 40, true, 1, 70",
        // The leader is new, and the last move did not help.
        "30000, 20, false, 4, 5500"
    })
    void aSlowLeaderIsLeftOnceItHasCostAsMuchAsAMove(
            long rate, long tripMillis, boolean isLate, int caution, long millis) {
        assertThat(millisUntilAMove(new Leader(1, caution, isLate, rate), Nanos.millis(tripMillis), 0, _ -> true))
                .isBetween(millis - 20, millis + 20);
    }

    @Test
    void badSpellsThatEndByThemselvesDoNotAddUp() {
        var leader = new Leader(1, 1, false, 60_000);

        assertThat(millisUntilAMove(leader, Nanos.millis(20), 0, millis -> millis % 15_000 < 1000))
                .isEqualTo(NEVER);
    }

    /** It adds 9 ms more to a trip than this member would, while many transfers time out. */
    @Test
    void aLeaderIsBlamedOnlyForTheTimeoutsThatTheTripsExplain() {
        var leader = new Leader(1, 1, true, 60_000);

        assertThat(millisUntilAMove(leader, Nanos.millis(14), 0, _ -> true)).isGreaterThan(20_000);
        assertThat(millisUntilAMove(leader, Nanos.millis(14), Nanos.millis(14), _ -> true))
                .isLessThan(1000);
    }

    @Test
    void aLeaderOfNoUseIsLeftAtOnceWhateverTheLoad() {
        assertThat(millisUntilAMove(new Leader(1, 1, false, 60_000), LeaderPoll.USELESS_NANOS, 0, _ -> true))
                .isLessThan(300);
    }

    private static long millisUntilAMove(Leader leader, long leaderNanos, long restNanos, LongPredicate isSlow) {
        var candidacy = new Candidacy(false);
        for (long millis = 10; millis < NEVER; millis += 10) {
            long costNanos = isSlow.test(millis) ? leaderNanos : Nanos.millis(5);
            for (int node = 0; node < NODES; node++) {
                candidacy.hear(
                        node,
                        new Opinion(1, costNanos + restNanos, costNanos, Nanos.millis(5), 0),
                        Nanos.millis(millis));
            }
            if (candidacy.tick(leader, NODES, Nanos.millis(400), Nanos.millis(millis))) {
                return millis;
            }
        }
        return NEVER;
    }
}
