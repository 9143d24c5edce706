package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SteadyLoadTest {
    private static final String ROW = """
            "id": "T0-1", "position": 7, "decision": "review", "reasons": ["timeout"]""";
    private static final String RELEASED = ROW + """
            , "resolution": {"position": 9, "action": "release", "by": "late_check"}, "money": "paid"
            """;

    @Test
    void theResendOfAReleasedTimeoutCountsAsItsRow() {
        assertThat(SteadyLoad.withoutLateRelease(object(RELEASED), false)).isEqualTo(object(ROW));
    }

    @Test
    void butNotIfItClosesARing() {
        assertThatThrownBy(() -> SteadyLoad.withoutLateRelease(object(RELEASED), true))
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @CsvSource({"timeout, ring", "release, reject", "late_check, admin", "paid, undone", "resolution, outcome"})
    void norWithAnyOtherEnd(String right, String wrong) {
        assertThatThrownBy(() -> SteadyLoad.withoutLateRelease(object(RELEASED.replace(right, wrong)), false))
                .isInstanceOf(AssertionError.class);
    }

    private static JsonNode object(String fields) {
        return JsonMapper.shared().readTree("{" + fields + "}");
    }
}
