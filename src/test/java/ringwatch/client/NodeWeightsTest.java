package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeWeightsTest {
    private static final long MILLI = 1_000_000;

    private final NodeWeights shares = new NodeWeights(5, 0);
    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] stated = {1, 1, 1, 1, 1};
    private long turnNanos = MILLI;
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
    void aNodeSoSlowThatItsTransfersTimeOutLosesNineTenthsOfItsShareInAThirdOfASecond() {
        offerMillis(330, 50, 50, 50, 50, 140);

        assertThat(shares.of(4)).isLessThan(0.1);
    }

    @Test
    void nodesThatAreAllSlowKeepTheirShares() {
        offer(2, 20, 20, 20, 20, 20);
        offer(5, 120, 125, 130, 120, 135);

        assertThat(IntStream.range(0, 5).mapToDouble(shares::of)).containsOnly(1.0);
    }

    @Test
    void whenEachInTurnHasBeenSlowHalfOfThemStillHaveAWholeShare() {
        for (int slow = 0; slow < 4; slow++) {
            int[] millis = {40, 40, 40, 40, 40};
            millis[slow] = 300;
            offerMillis(600, millis);
        }

        assertThat(IntStream.range(0, 5).filter(node -> shares.of(node) == 1)).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void aNodeThatWasSlowOnceIsBackWithinFiveSecondsThoughItsTrickleBringsFewAnswers() {
        offer(2, 40, 40, 40, 40, 300);

        turnNanos = 5 * MILLI;
        offer(5, 40, 40, 40, 40, 40);

        assertThat(shares.of(4)).isEqualTo(1);
    }

    @Test
    void aNodeGetsNoMoreThanItAsksForAndAllAgainOnceItStopsAsking() {
        stated[3] = NodeWeights.statedIn("30");
        stated[4] = NodeWeights.statedIn("0");
        offerMillis(200, 40, 40, 40, 40, 40);
        assertThat(IntStream.range(0, 5).mapToDouble(shares::of)).containsExactly(1.0, 1.0, 1.0, 0.3, 0.02);

        stated[3] = NodeWeights.statedIn(null);
        stated[4] = NodeWeights.statedIn("-1e9");
        offerMillis(400, 40, 40, 40, 40, 40);
        assertThat(IntStream.range(0, 5).mapToDouble(shares::of)).containsOnly(1.0);
    }

    private void offer(int seconds, int... millis) {
        offerMillis(1000 * seconds, millis);
    }

    private void offerMillis(int forMillis, int... millis) {
        for (long end = now + forMillis * MILLI; now < end; now += turnNanos) {
            for (int node = 0; node < millis.length; node++) {
                if (random.nextDouble() < shares.of(node)) {
                    shares.onAnswer(
                            node, millis[node] * MILLI + random.nextLong(-5 * MILLI, 5 * MILLI), stated[node], now);
                }
            }
        }
    }
}
