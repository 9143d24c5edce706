package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
}
