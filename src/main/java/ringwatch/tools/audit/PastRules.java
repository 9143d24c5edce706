package ringwatch.tools.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Reason;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Rules.Field;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The rules by the version that a row names, as far as the API shows them. For one thread. */
final class PastRules {
    /** Those that decide whether a reason holds. */
    private static final List<String> FIELDS = List.of(
            Field.RING_WINDOW.label(),
            Field.FLOW_WINDOW.label(),
            Field.FLOW_MIN_LEGS.label(),
            Field.RING_SKIPS_EXEMPT.label());

    /** The same for the reasons that can be off. A cluster in format 5 has them all off, and takes none of these. */
    private static final List<String> FURTHER_FIELDS =
            List.of(ReasonRules.ACTIONS, ReasonRules.BANKS, Field.PASS_MIN.label(), Field.PASS_WINDOW.label());

    private record Version(JsonNode json, Rules rules) {}

    private final Records records;
    private final Map<Long, Optional<Version>> byVersion = new HashMap<>();
    private final Rules present;

    /** Rows through it are from before accounts were respelt, and their transfers have since moved between accounts. */
    private long respeltThrough;

    PastRules(Records records, boolean hasOldNames) {
        this.records = records;
        this.present = records.rules();
        if (hasOldNames) {
            respeltThrough = Long.MAX_VALUE;
            new Feed(records.client(), "changes")
                    .read(
                            1,
                            change ->
                                    respeltThrough = change.required("position").asLong());
        }
    }

    /** A version that is not on record is older than any setting of what a reason does. */
    Rules of(long version) {
        return find(version).map(Version::rules).orElse(Rules.DEFAULT);
    }

    /** What a backtest must be given to find the reasons of a row, if that is known. */
    Optional<ObjectNode> settingsOf(long version, long position) {
        return find(version).filter(_ -> position > respeltThrough).map(then -> {
            boolean hasFurther = hasFurtherReasons(then.rules) || hasFurtherReasons(present);
            var names = Stream.concat(FIELDS.stream(), FURTHER_FIELDS.stream().filter(_ -> hasFurther));
            return ((ObjectNode) then.json.deepCopy()).retain(names.toList());
        });
    }

    private Optional<Version> find(long version) {
        return byVersion.computeIfAbsent(
                version, _ -> records.rulesOf(version).map(json -> new Version(json, records.rulesIn(json))));
    }

    private static boolean hasFurtherReasons(Rules rules) {
        return Reason.CHECKED.stream().filter(Reason::canBeOff).anyMatch(rules.reasonRules()::isOnForAny);
    }
}
