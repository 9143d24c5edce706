package ringwatch.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.leader.LeaderPoll.Opinion;

/** Every node says that its batches would come back much sooner under this member. */
class CandidacyTest {
    private static final int NODES = 9;
    private static final long SLOW_NANOS = Nanos.millis(30);
    private static final long NEVER = 60_000;

    @ParameterizedTest
    @CsvSource({
        // A light load makes a move free.
        "3000, 0, 1, 1500",
        // A move would cost 12,500, or 5,000.
        "60000, 1000, 1, 12500",
        "60000, 25000, 1, 500",
        "30000, 2500, 1, 2000",
        // The leader is new, and the last move did not help.
        "60000, 2000, 4, 25000"
    })
    void aSlowLeaderIsLeftOnceItHasCostAsMuchAsAMove(long rate, long timeoutsPerSecond, int caution, long millis) {
        assertThat(millisUntilAMove(rate, timeoutsPerSecond, caution, SLOW_NANOS, _ -> true))
                .isBetween(millis - 20, millis + 20);
    }

    @Test
    void badSpellsThatEndByThemselvesDoNotAddUp() {
        assertThat(millisUntilAMove(60_000, 1000, 1, SLOW_NANOS, millis -> millis % 15_000 < 4000))
                .isEqualTo(NEVER);
    }

    /** It adds 9 ms more to a trip than this member would, while a third of all transfers time out. */
    @Test
    void aLeaderIsBlamedOnlyForTheTimeoutsThatTheTripsExplain() {
        assertThat(millisUntilAMove(60_000, 20_000, 1, Nanos.millis(14), 0, _ -> true))
                .isEqualTo(NEVER);
        assertThat(millisUntilAMove(60_000, 20_000, 1, Nanos.millis(14), Nanos.millis(14), _ -> true))
                .isLessThan(1000);
    }

    @Test
    void aLeaderOfNoUseIsLeftAtOnceWhateverTheLoad() {
        assertThat(millisUntilAMove(60_000, 0, 1, LeaderPoll.USELESS_NANOS, _ -> true))
                .isLessThan(300);
    }

    private static long millisUntilAMove(
            long rate, long timeoutsPerSecond, int caution, long leaderNanos, LongPredicate isSlow) {
        return millisUntilAMove(rate, timeoutsPerSecond, caution, leaderNanos, 0, isSlow);
    }

    private static long millisUntilAMove(
            long rate, long timeoutsPerSecond, int caution, long leaderNanos, long restNanos, LongPredicate isSlow) {
        var candidacy = new Candidacy(false);
        long timeouts = 1_000_000;
        for (long millis = 10; millis < NEVER; millis += 10) {
            long costNanos = isSlow.test(millis) ? leaderNanos : Nanos.millis(5);
            timeouts += isSlow.test(millis) ? timeoutsPerSecond / 100 : 0;
            for (int node = 0; node < NODES; node++) {
                candidacy.hear(
                        node,
                        new Opinion(1, costNanos + restNanos, costNanos, Nanos.millis(5), 0),
                        Nanos.millis(millis));
            }
            var leader = new Candidacy.Leader(1, caution, 100 * timeoutsPerSecond > rate, timeouts, rate);
            if (candidacy.tick(leader, NODES, Nanos.millis(400), Nanos.millis(millis))) {
                return millis;
            }
        }
        return NEVER;
    }
}
