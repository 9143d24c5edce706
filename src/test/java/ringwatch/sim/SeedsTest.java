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

    @Test
    void strictRunsKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 100), Seeds::runStrict))
                .isEmpty();
    }

    /** The journal says what each of these found. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                17, 37, 97, 397, 409, 504, 541, 4179, 6477, 9638, 9877, 12665, 15221, 21546, 22748, 27511, 74535,
                200201, 200278, 200445, 200451, 202377, 202892, 203266, 203400, 203801, 203922, 204009, 204164, 204524,
                205085, 205244, 205526, 205716, 206120, 207311, 207773, 208291, 210505, 210743, 211151, 211320, 211562,
                211666, 211863, 212460, 212653, 212859, 213195, 213939, 214161, 214785, 215500, 215653, 215672, 215887,
                215933, 216649, 216874, 216987, 217277, 217823, 217959, 218017, 218290, 218608, 218728, 218901, 219387,
                303219, 520241, 520250, 722905, 7400157, 7405034, 7417605
            })
    void aSeedThatOnceFailedKeepsEveryPromise(long seed) {
        assertThatNoException().isThrownBy(() -> Seeds.run(seed));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysExactly(long seed) {
        assertThat(Seeds.run(seed)).isEqualTo(Seeds.run(seed)).isNotEqualTo(Seeds.run(seed + 1));
    }
}
