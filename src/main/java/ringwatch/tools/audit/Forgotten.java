package ringwatch.tools.audit;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * How many rows and alerts a reader must leave out at the start of their feeds.
 *
 * @param any whether the cluster forgets records, or ever has
 */
record Forgotten(boolean any, long decisions, long alerts) {
    private static final String PATH = "/v1/retention";
    private static final Duration LONGEST_AUDIT = Duration.ofDays(1);
    private static final Duration SHORTEST_RETENTION = Duration.ofSeconds(1);

    static Forgotten now(Records records) {
        return of(records.get(PATH));
    }

    /** Also what would be forgotten under an audit's hands: the older half of what is kept, or a day of it. */
    static Forgotten soon(Records records) {
        var now = records.get(PATH);
        if (now.required("records").isNull()) {
            return of(now);
        }
        var kept = Duration.parse(now.required("records").asString());
        var audited = Collections.max(List.of(kept.dividedBy(2), kept.minus(LONGEST_AUDIT), SHORTEST_RETENTION));
        var question = JsonMapper.shared().writeValueAsString(Map.of("records", audited.toString(), "dry_run", true));
        return of(records.client().post(PATH, question).join().orThrow().json());
    }

    private static Forgotten of(JsonNode json) {
        long decisions = json.required("decisions_forgotten").asLong();
        return new Forgotten(
                !json.required("records").isNull()
                        || decisions > 0
                        || json.required("records_forgotten_through").asLong() > 0,
                decisions,
                json.required("alerts_forgotten").asLong());
    }
}
