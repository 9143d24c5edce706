package ringwatch.serve.api;

import java.util.List;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Rules;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The rule {@code banks_resolve}: the decisions that a bank may release or reject for its own payments. */
final class BanksResolve {
    private static final List<Decision> STOPS = List.of(Decision.HOLD, Decision.REVIEW);

    private BanksResolve() {}

    static String checked(String json) {
        var given = JsonMapper.shared().readTree(json);
        if (!given.isArray() || given.size() != among(given).size()) {
            throw new BadInput("banks_resolve", json, "an array with hold, review, both or neither");
        }
        return given.toString();
    }

    static List<Decision> in(Rules rules) {
        return among(JsonMapper.shared().readTree(TextRules.BANKS_RESOLVE.in(rules)));
    }

    private static List<Decision> among(JsonNode labels) {
        return STOPS.stream()
                .filter(stop -> labels.valueStream()
                        .anyMatch(it -> it.isString() && it.asString().equals(stop.label())))
                .toList();
    }
}
