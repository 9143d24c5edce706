package ringwatch.serve.api;

import ringwatch.base.input.BadInput;
import ringwatch.base.model.Rules;
import ringwatch.serve.casework.Duplicates;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The rule {@code duplicate_codes}: the reasons by which a scheme turns away a copy. */
final class DuplicateCodes {
    private static final int MAX_CODES = 100;

    private DuplicateCodes() {}

    static String checked(String json) {
        var codes = JsonMapper.shared().readTree(json);
        if (!codes.isArray()
                || codes.size() > MAX_CODES
                || !codes.valueStream()
                        .allMatch(it -> it.isString() && it.asString().matches("[!-~]([ -~]{0,33}[!-~])?"))) {
            throw new BadInput(
                    "duplicate_codes", json, "an array of up to " + MAX_CODES + " codes of 1 to 35 characters");
        }
        return codes.toString();
    }

    static Duplicates in(Rules rules) {
        var codes = JsonMapper.shared().readTree(TextRules.DUPLICATE_CODES.in(rules));
        return new Duplicates(
                codes.isNull()
                        ? null
                        : codes.valueStream().map(JsonNode::asString).toList());
    }
}
