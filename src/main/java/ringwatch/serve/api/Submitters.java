package ringwatch.serve.api;

import static ringwatch.base.model.TextRule.SUBMITTERS;

import java.util.Set;
import java.util.stream.Collectors;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Signature;
import ringwatch.serve.Service;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Says who may add transfers under second approvals. Six made-up ones make an account busy, and they cannot wait for a second
 * name. So it is the right to add them that two names give: with a bank's token, or by listing an admin's in a rule.
 */
final class Submitters {
    private static final int MAX_NAMES = 1000;
    private static final int MAX_NAME_CHARS = 128;

    private final Service service;
    private final ParsedRule<Set<String>> listed = new ParsedRule<>(json -> JsonMapper.shared()
            .readTree(json)
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.toUnmodifiableSet()));

    Submitters(Service service) {
        this.service = service;
    }

    static String checked(String json) {
        var names = JsonMapper.shared().readTree(json);
        if (!names.isArray() || names.size() > MAX_NAMES || !names.valueStream().allMatch(Submitters::isName)) {
            throw new BadInput(SUBMITTERS, json, "an array of up to " + MAX_NAMES + " names of admins' tokens");
        }
        return json;
    }

    private static boolean isName(JsonNode name) {
        return name.isString() && !name.asString().isBlank() && name.asString().length() <= MAX_NAME_CHARS;
    }

    /** For reference data in a file, whose rows are guarded one by one. */
    void requireToken(Call call) {
        if (call.caller().isSession() && isSupervised(call.caller())) {
            throw new Problem(
                    403,
                    "Authorization: under second approvals, transfers and imports need a token, and not a sign-in");
        }
    }

    /** For live transfers and history. */
    void require(Call call) {
        requireToken(call);
        var caller = call.caller();
        // After a restore, the earlier folder's token is a grant.
        if (!isSupervised(caller) || caller.name().equals(Signature.FOLDER)) {
            return;
        } else if (!listed.of(TextRules.SUBMITTERS.in(service.rules())).contains(caller.name())) {
            throw new Problem(
                    403,
                    "Authorization: under second approvals, an admin's token adds transfers or history only if the rule "
                            + SUBMITTERS + " lists its name, " + caller.name());
        } else if (!service.casework().submittersCount()) {
            throw new Problem(
                    403,
                    "Authorization: an upgrade listed all admins in the rule " + SUBMITTERS
                            + ". It counts again once two names have set it");
        }
    }

    private boolean isSupervised(Grant caller) {
        return caller.role() == Grant.Role.ADMIN && service.isSupervised(caller.tokenHash());
    }
}
