package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LastWritersTest {
    private static final String[] FILES = {"a", "b", ""};

    @Test
    void aFileIsAloneJustIfNoOtherRowLiesAboveAndTheNodeHasSeenThatFarBack() {
        for (long seed = 0; seed < 200; seed++) {
            var random = new SplittableRandom(seed);
            var writers = new LastWriters();
            var written = new TreeMap<Long, String>();
            long first = random.nextLong(3);
            long position = first;
            for (int batch = 0; batch < 12; batch++) {
                writers.onBatch(position);
                position += random.nextLong(1, 4);
                if (random.nextInt(4) > 0) {
                    var file = random.nextBoolean() ? "a" : FILES[random.nextInt(FILES.length)];
                    writers.onRows(file.isEmpty() ? null : file, position);
                    written.put(position, file);
                }
                for (long began = 0; began <= position; began++) {
                    boolean isAlone = began >= first
                            && written.tailMap(began, false).values().stream().allMatch("a"::equals);
                    assertThat(writers.isAloneAbove(began, "a"))
                            .as("seed " + seed)
                            .isEqualTo(isAlone);
                }
            }
        }
    }
}
