package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Nodes whose rush begins at a low rate, so that they keep going in and out of it. */
class RushHourTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 16);

    @Test
    void aRushHasNoHeadStartsAndNoTimeouts() {
        var cluster = rushingFrom(100, 1);
        cluster.runUntilCalm();
        var _ = cluster.flood(1_000, ofSeconds(2));
        cluster.runFor(ofSeconds(1).plusMillis(200));
        long before = headStarts(cluster);

        cluster.runFor(ofSeconds(3));
        assertThat(headStarts(cluster)).isPositive().isEqualTo(before);

        var _ = cluster.flood(100, ofSeconds(1));
        cluster.runFor(ofSeconds(2));
        assertThat(headStarts(cluster)).isGreaterThan(before);
        cluster.healAndCheck();
        assertThat(cluster.rows()).isNotEmpty().noneMatch(row -> row.timedOut());
    }

    @Test
    void everyPromiseHoldsUnderFaults() {
        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> {
                    var _ = Seeds.play(seed, rushingFrom(2, seed), Mischief::play);
                }))
                .isEmpty();
    }

    private static SimulatedCluster rushingFrom(int nodeRate, long seed) {
        var cluster = new SimulatedCluster(seed, _ -> new Shape(5, 0, 12, ofSeconds(1), ofSeconds(600)));
        cluster.hosts.forEach(host -> host.rushRate = nodeRate);
        return cluster;
    }

    private static long headStarts(SimulatedCluster cluster) {
        return cluster.hosts.stream()
                .mapToLong(host -> host.count("ringwatch_head_starts", "any", null))
                .sum();
    }
}
