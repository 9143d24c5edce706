package ringwatch.base.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlueprintTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"ring-0", "Ring-0.Bank.example", "10.0.0.7", "0a1b2c", "xn--bcher-kva.example", "7.example"})
    void takesAHostThatUrlsAndTlsTake(String host) {
        assertThat(on(host).members()).allMatch(member -> member.host().equals(host));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ring_0",
                "-ring",
                "ring-",
                "a..b",
                "a.example.",
                "ring.0",
                "10.0.0.256",
                "",
                "a:1",
                "[::1]",
                "bücher"
            })
    void refusesAHostThatNoNodeCouldCall(String host) {
        assertThatThrownBy(() -> on(host)).hasMessageContainingAll(Blueprint.HOST_RULE, "'" + host + "'");
    }

    private static Blueprint on(String host) {
        return new Blueprint(
                Collections.nCopies(5, host),
                9000,
                true,
                false,
                Blueprint.DEFAULT_CURRENCY,
                ZoneOffset.UTC,
                Blueprint.DEFAULT_REBUILD_AFTER);
    }
}
