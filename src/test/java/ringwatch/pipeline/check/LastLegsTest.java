package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LastLegsTest {
    private static final int LEGS = 200_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] accounts = random.longs(LEGS).toArray();
    private final LastLegs last = new LastLegs();

    @Test
    void noLegIsHiddenByThoseThatShareItsSlot() {
        for (long first : new long[] {1, 1L << 47}) {
            noteAllFrom(first);

            assertThat(IntStream.range(0, LEGS)
                            .filter(leg -> !last.mayHaveAbove(accounts[leg], leg % 2, first + leg / 2 - 1)))
                    .isEmpty();
        }
    }

    @Test
    void fewOtherListsSeemToHaveARecentLeg() {
        noteAllFrom(1);
        long base = LEGS / 2 - 3400;

        assertThat(random.longs(10_000)
                        .filter(other -> last.mayHaveAbove(other, 0, base))
                        .count())
                .isLessThan(300);
    }

    private void noteAllFrom(long first) {
        for (int leg = 0; leg < LEGS; leg++) {
            last.note(accounts[leg], leg % 2, first + leg / 2);
        }
    }
}
