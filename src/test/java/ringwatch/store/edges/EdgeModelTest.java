package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class EdgeModelTest {
    private static final int SEEDS = Integer.getInteger("seeds", 150);

    @Test
    void agreesWithAListThroughVoidsFreezesMergesDropsLoadsAndCrashes() {
        for (long seed = 0; seed < SEEDS; seed++) {
            var history = new StoreHistory(seed);
            for (int step = 0; step < 200; step++) {
                assertThatCode(history::step).as("seed %d, step %d", seed, step).doesNotThrowAnyException();
            }
        }
    }
}
