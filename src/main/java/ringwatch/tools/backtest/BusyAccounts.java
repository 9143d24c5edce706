package ringwatch.tools.backtest;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** How many of the judged transfers' payers and payees are busy. Each account counts once, as of its first judged transfer. */
final class BusyAccounts {
    /** The lists of an outcome: busy as a path's account is, by all its transfers, and as a chain's is, by the large ones. */
    static final List<String> MEASURES = List.of("busy", "busy_at_amount");

    private static final int MAX_ACCOUNTS = 500_000;

    private record Count(Side side, String measure) {}

    private final Set<JsonNode> seen = new HashSet<>();
    private final Map<Count, Long> counts = new HashMap<>();

    void add(JsonNode item) {
        for (var account : List.of(item.required("payer"), item.required("payee"))) {
            if (seen.size() < MAX_ACCOUNTS && seen.add(account)) {
                for (var side : Side.values()) {
                    add(account, side, item.required(side.field));
                }
            }
        }
    }

    int accounts() {
        return seen.size();
    }

    long count(Side side, String measure) {
        return counts.getOrDefault(new Count(side, measure), 0L);
    }

    private void add(JsonNode account, Side side, JsonNode outcome) {
        for (var measure : MEASURES) {
            if (outcome.path(measure).valueStream().anyMatch(account::equals)) {
                counts.merge(new Count(side, measure), 1L, Long::sum);
            }
        }
    }
}
