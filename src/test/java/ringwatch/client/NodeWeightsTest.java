package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeWeightsTest {
    private static final long MILLI = 1_000_000;

    private final NodeWeights shares = new NodeWeights(5, 0);
    private final SplittableRandom random = new SplittableRandom(1);
    private long now;

    @Test
    void aSlowNodeIsLeftWithATrickleWithinTwoSecondsAndGetsItsShareBack() {
        offer(2, 40, 40, 40, 40, 90);
        assertThat(shares.of(4)).isBetween(0.001, 0.02);
        assertThat(IntStream.range(0, 4).mapToDouble(shares::of)).containsOnly(1.0);

        offer(10, 40, 40, 40, 40, 40);
        assertThat(shares.of(4)).isEqualTo(1);
    }

    @Test
    void nodesThatAreAllSlowKeepTheirShares() {
        offer(2, 20, 20, 20, 20, 20);
        offer(5, 120, 125, 130, 120, 135);

        assertThat(IntStream.range(0, 5).mapToDouble(shares::of)).containsOnly(1.0);
    }

    /** A thousand turns a second for each node. */
    private void offer(int seconds, int... millis) {
        for (long end = now + seconds * MILLI * 1000; now < end; now += MILLI) {
            for (int node = 0; node < millis.length; node++) {
                if (random.nextDouble() < shares.of(node)) {
                    shares.onAnswer(node, millis[node] * MILLI + random.nextLong(-5 * MILLI, 5 * MILLI), now);
                }
            }
        }
    }
}
