package ringwatch.tools.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import ringwatch.base.model.Rules.Field;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The settings that decide whether a reason holds, by the version of the rules that a row names, as far as the API shows them. */
final class PastRules {
    private static final int MAX_CHANGES = 100_000;
    private static final List<String> FIELDS =
            List.of(Field.RING_WINDOW, Field.FLOW_WINDOW, Field.FLOW_MIN_LEGS, Field.RING_SKIPS_EXEMPT).stream()
                    .map(Field::label)
                    .toList();

    private final Map<Long, ObjectNode> byVersion = new HashMap<>();
    private long firstChange = Long.MAX_VALUE;
    private final boolean hasOldNames;

    /** The feed of changes is whole unless a retention has cut it, or the cluster is older than it, as one with old names is. */
    PastRules(Records records, Forgotten forgotten, boolean hasOldNames) {
        this.hasOldNames = hasOldNames;
        var settings = JsonMapper.shared()
                .createObjectNode()
                .putNull(Field.RING_WINDOW.label())
                .putNull(Field.FLOW_WINDOW.label())
                .put(Field.FLOW_MIN_LEGS.label(), 2)
                .put(Field.RING_SKIPS_EXEMPT.label(), false);
        byVersion.put(0L, settings.deepCopy());
        var present = records.get("/v1/rules");
        boolean replays =
                !forgotten.any() && !hasOldNames && present.required("version").asLong() > 0;
        new Feed(records.client(), "changes").read(replays ? MAX_CHANGES : 1, change -> {
            long position = change.required("position").asLong();
            firstChange = Math.min(firstChange, position);
            if (replays && change.required("kind").asString().equals("rules")) {
                settings.setAll(only(change.required("what")));
                byVersion.put(position, settings.deepCopy());
            }
        });
        byVersion.put(present.required("version").asLong(), only(present));
    }

    /** Empty also for a row from before accounts were respelt, whose transfers have since moved between accounts. */
    Optional<ObjectNode> of(long version, long position) {
        return Optional.ofNullable(byVersion.get(version)).filter(_ -> !hasOldNames || position > firstChange);
    }

    private static ObjectNode only(JsonNode rules) {
        return ((ObjectNode) rules.deepCopy()).retain(FIELDS);
    }
}
