package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A full-size node's 23 shards, with a seal for every 60,000 edges of each in the import and every 15,000 after it. */
class MergePolicyTest {
    private static final int SEALS_AN_HOUR = 180;

    private final MergePolicy policy = new MergePolicy();
    private final List<List<Long>> shards =
            Stream.<List<Long>>generate(ArrayList::new).limit(23).toList();

    MergePolicyTest() {
        seal(200, 60_000, 96 << 20);
    }

    @Test
    void theFirstMinutesOfTrafficAfterAnImportRewriteLittle() {
        assertThat(seal(9, 15_000, 25 << 20)).isLessThan(edges() / 4);
    }

    @Test
    void anIdleNodeMergesAllThatTheImportLeft() {
        seal(1, 0, 0);

        assertThat(shards).allMatch(runs -> runs.size() <= 2);
    }

    @Test
    void aFullSizeImportInPilesRewritesEachEdgeAboutTwice() {
        shards.forEach(List::clear);
        long rewritten = seal(52, 240_000, 288 << 20) + seal(1, 0, 0);
        assertThat(rewritten).isLessThanOrEqualTo(2 * edges());
        assertThat(shards).allMatch(runs -> runs.size() <= 2);
    }

    @Test
    void pilesLeaveFewRunsOnceTrafficComes() {
        shards.forEach(List::clear);
        seal(41, 240_000, 288 << 20);
        seal(1, 15_000, 25 << 20);
        assertThat(shards).allMatch(runs -> runs.size() <= MergePolicy.MOST_USUAL_RUNS);
    }

    @Test
    void runsStayFewThroughADayOfTraffic() {
        for (int i = 0; i < 24 * SEALS_AN_HOUR; i++) {
            seal(1, 15_000, 25 << 20);
            assertThat(shards).allMatch(runs -> runs.size() <= MergePolicy.MOST_USUAL_RUNS + 1);
        }
    }

    /** Gives the edges that merges rewrote. */
    private long seal(int times, long newEdges, long recentBytes) {
        long rewritten = 0;
        for (int i = 0; i < times; i++) {
            policy.onSealed(recentBytes);
            for (var runs : shards) {
                if (newEdges > 0) {
                    runs.add(newEdges);
                }
                int count = policy.newestToMerge(
                        runs.stream().mapToLong(size -> size).toArray());
                if (count > 0) {
                    var newest = runs.subList(runs.size() - count, runs.size());
                    long merged = newest.stream().mapToLong(size -> size).sum();
                    newest.clear();
                    runs.add(merged);
                    policy.onMerged(merged);
                    rewritten += merged;
                }
            }
        }
        return rewritten;
    }

    private long edges() {
        return shards.stream().flatMap(List::stream).mapToLong(size -> size).sum();
    }
}
