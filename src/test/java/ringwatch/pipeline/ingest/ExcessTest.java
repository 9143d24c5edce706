package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExcessTest {
    private static final int CAPACITY = 100;
    private static final int USUAL = 60;

    private final Excess excess = new Excess();

    @Test
    void itIsOverWithTheFloodAndTheBurstBehindAPauseIsNoNewOne() {
        pass(40, 3 * CAPACITY, CAPACITY);
        pass(20, USUAL, USUAL);

        pass(1, 0, 0);
        pass(1, 2 * USUAL, USUAL);
        assertThat(excess.isOver()).isTrue();

        pass(1, 3 * CAPACITY, USUAL);
        assertThat(excess.isOver()).isFalse();
    }

    @Test
    void pacedResendsThatFillTheClusterAreAnExcess() {
        pass(40, 3 * CAPACITY, CAPACITY);

        pass(40, CAPACITY, CAPACITY);

        assertThat(excess.isOver()).isFalse();
    }

    @Test
    void whatAnEarlierOverloadDecidedDoesNotCount() {
        pass(40, 3 * CAPACITY, CAPACITY);
        excess.endPeriod(USUAL, USUAL, false);

        pass(40, USUAL, USUAL / 2);

        assertThat(excess.isOver()).isFalse();
    }

    private void pass(int periods, int offered, int decided) {
        for (int period = 0; period < periods; period++) {
            excess.endPeriod(offered, decided, true);
        }
    }
}
