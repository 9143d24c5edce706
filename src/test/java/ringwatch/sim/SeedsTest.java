package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    @Test
    void aFixedSetOfSeedsKeepsEveryPromise() {
        assertThat(LongStream.range(0, 100).parallel().map(Seeds::run).boxed().toList())
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysExactly(long seed) {
        assertThat(Seeds.run(seed)).isEqualTo(Seeds.run(seed));
    }
}
