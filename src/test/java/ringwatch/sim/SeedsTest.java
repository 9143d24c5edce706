package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    /** A longer search sets {@code -DfirstSeed} and {@code -Dseeds}. */
    @Test
    void randomRunsKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 100)))
                .isEmpty();
    }

    /** The journal says what each of these found. */
    @ParameterizedTest
    @ValueSource(
            longs = {17, 37, 97, 397, 409, 504, 541, 4179, 6477, 9638, 9877, 12665, 15221, 21546, 22748, 27511, 74535})
    void aSeedThatOnceFailedKeepsEveryPromise(long seed) {
        assertThatNoException().isThrownBy(() -> Seeds.run(seed));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysExactly(long seed) {
        assertThat(Seeds.run(seed)).isEqualTo(Seeds.run(seed)).isNotEqualTo(Seeds.run(seed + 1));
    }
}
