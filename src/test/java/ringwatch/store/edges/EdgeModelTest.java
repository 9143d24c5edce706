package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.SplittableRandom;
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

    @Test
    void agreesAlsoWhileRunsLeaveMemoryAndComeBack() {
        int seedsThatReadTheDisk = 0;
        for (long seed = 0; seed < SEEDS / 2; seed++) {
            var history = new StoreHistory(seed);
            var random = new SplittableRandom(-seed);
            boolean hasRead = false;
            for (int step = 0; step < 200; step++) {
                history.limitMemory(random.nextDouble(random.nextInt(10) == 0 ? 2 : 0.7) + 0.1);
                assertThatCode(history::step).as("seed %d, step %d", seed, step).doesNotThrowAnyException();
                hasRead |= history.diskReads() > 0;
            }
            seedsThatReadTheDisk += hasRead ? 1 : 0;
        }
        assertThat(seedsThatReadTheDisk).isGreaterThan(SEEDS / 3);
    }
}
