package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SketchTest {
    private static final int KEYS = 1_000_000;

    @Test
    void itHasEveryKeyThatWasAddedAndLetsFewOthersThrough() {
        var sketch = new Sketch(Sketch.wordsFor(KEYS));
        new SplittableRandom(1).longs(KEYS).forEach(sketch::add);

        assertThat(new SplittableRandom(1).longs(KEYS).allMatch(sketch::mayHave))
                .isTrue();
        assertThat(new SplittableRandom(2).longs(KEYS).filter(sketch::mayHave).count())
                .isLessThan(KEYS / 15_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 400})
    void aMillionEdgesLetAsFewThroughHoweverManyHubsTheyBelongTo(int hubs) {
        var random = new SplittableRandom(hubs);
        var sketches = new Sketch[hubs];
        for (int i = 0; i < hubs; i++) {
            sketches[i] = new Sketch(Sketch.wordsFor(KEYS / hubs));
            random.longs(KEYS / hubs).forEach(sketches[i]::add);
        }

        long wrong = 0;
        for (int i = 0; i < KEYS; i++) {
            var key = Sketch.Hashes.of(random.nextLong());
            for (var sketch : sketches) {
                wrong += sketch.mayHave(key) ? 1 : 0;
            }
        }
        assertThat(wrong).isLessThan(8);
    }
}
