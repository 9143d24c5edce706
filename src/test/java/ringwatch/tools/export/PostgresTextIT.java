package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Users' text in a real PostgreSQL. */
@Timeout(300)
class PostgresTextIT {
    @Test
    void aNulAnywhereInAnItemIsReplacedAndAllElseStays() throws Exception {
        var page = new Page(Feed.CHANGES, null, List.of(changeWith("\0")), "1");
        try (var postgres = new PostgresStore()) {
            try (var session = postgres.target("odd").open()) {
                session.write(List.of(page), session.bookmark().after(List.of(page)));
                session.checkBookmark();
            }

            assertThat(postgres.read("odd", Feed.CHANGES)).containsExactly(changeWith("\uFFFD"));
        }
    }

    private static JsonNode changeWith(String character) {
        var text = "o'\u00e4 {?} \\u0000 \\" + character + character;
        return JsonMapper.shared()
                .valueToTree(Map.of(
                        "position",
                        1,
                        "at",
                        "2027-01-05T10:00:00.000000Z",
                        "who",
                        text,
                        "kind",
                        text,
                        "what",
                        Map.of(text, List.of(text))));
    }
}
