package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.pipeline.check.lists.CachingNode;

/** Nine nodes cache the lists of nearly every account, so the checkers hold most probes of a cache to the oracle. */
class CachedListsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 24);

    private final LongAdder hits = new LongAdder();
    private boolean parcelsAll;

    @Test
    void everyPromiseHoldsUnderFaults() {
        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> run(seed, 0, Mischief::play)))
                .isEmpty();
        assertThat(hits.sum()).isGreaterThan(60 * SEEDS);
    }

    @Test
    void everyPromiseHoldsWhileShardsMoveAndEdgesAreForgotten() {
        Consumer<Mischief> story = mischief -> mischief.changeRetentionDuring(Mischief::playResizing);

        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS / 4, seed -> run(seed, 1, story)))
                .isEmpty();
        assertThat(hits.sum()).isPositive();
    }

    /** A node then hears only of the imported rows that touch its own shards. */
    @Test
    void everyPromiseHoldsWhileHistoryComesBesideTheLog() {
        parcelsAll = true;

        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> run(seed, 0, Mischief::play)))
                .isEmpty();
        assertThat(hits.sum()).isPositive();
    }

    private void run(long seed, int latecomers, Consumer<Mischief> story) {
        var shape = new Shape(9, 0, 12, ofMillis(300), seed % 4 == 0 ? ofSeconds(1) : ofMinutes(10));
        var cluster = new SimulatedCluster(seed, _ -> shape.withLatecomers(latecomers));
        cluster.hosts.forEach(host -> host.cacheLimits = CachingNode.TINY);
        cluster.hosts.forEach(host -> host.parcelsAll = parcelsAll);
        var _ = Seeds.play(seed, cluster, mischief -> {
            cluster.save(Stream.generate(cluster.world::past).limit(60).toList());
            cluster.runFor(ofSeconds(1));
            for (int i = 0; i < 3; i++) {
                cluster.keepBusyFor(ofSeconds(2));
            }
            story.accept(mischief);
        });
        cluster.hosts.forEach(host -> hits.add(host.count("ringwatch_large_list_probes", "answer", "cache")));
    }
}
