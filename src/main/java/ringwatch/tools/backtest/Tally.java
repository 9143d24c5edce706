package ringwatch.tools.backtest;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Adds up the answers of a backtest's steps, in bounded memory. */
final class Tally {
    /** Stands in place of a decision, since a search that was given up has cleared nobody. */
    static final String UNFINISHED = "unfinished";

    static final List<String> DECISIONS =
            List.of(Decision.HOLD.label(), Decision.REVIEW.label(), Decision.APPROVE.label(), UNFINISHED);
    static final List<String> REASONS = Stream.of(Reason.values())
            .filter(reason -> reason != Reason.TIMEOUT)
            .map(Reason::label)
            .toList();

    private static final int MAX_CAUSES = 500_000;

    private record Count(Side side, String decisionOrReason) {}

    final Causes accounts = new Causes(MAX_CAUSES);
    /** Shared customers too, as an alert's {@code links} name them. */
    final Causes identifiers = new Causes(MAX_CAUSES);

    private final Map<Side, JsonNode> rules = new EnumMap<>(Side.class);
    private final Map<Count, Long> counts = new HashMap<>();
    private long transfers;

    static boolean isFinished(JsonNode item) {
        return Stream.of(Side.values())
                .allMatch(side -> item.required(side.field).required("finished").asBoolean());
    }

    /** Returns whether a step was judged by the same rules as those before it. */
    boolean takeRules(JsonNode answer) {
        return Stream.of(Side.values())
                .allMatch(side -> rules.computeIfAbsent(side, _ -> answer.required(side.field))
                        .equals(answer.required(side.field)));
    }

    void add(JsonNode item) {
        transfers++;
        for (var side : Side.values()) {
            add(side, item.required(side.field));
        }
    }

    long transfers() {
        return transfers;
    }

    JsonNode rules(Side side) {
        return rules.getOrDefault(side, MissingNode.getInstance());
    }

    long count(Side side, String decisionOrReason) {
        return counts.getOrDefault(new Count(side, decisionOrReason), 0L);
    }

    private void add(Side side, JsonNode outcome) {
        var decision = Decision.APPROVE;
        for (var finding : outcome.required("findings")) {
            var reason = Reason.valueOf(finding.required("kind").asString().toUpperCase(Locale.ROOT));
            decision = reason.leadsTo().compareTo(decision) > 0 ? reason.leadsTo() : decision;
            counts.merge(new Count(side, reason.label()), 1L, Long::sum);
            names(finding.required("accounts")).forEach(name -> accounts.add(name, side, reason));
            names(finding.path("links")).forEach(name -> identifiers.add(name, side, reason));
        }
        counts.merge(
                new Count(side, outcome.required("finished").asBoolean() ? decision.label() : UNFINISHED),
                1L,
                Long::sum);
    }

    private static Stream<String> names(JsonNode list) {
        return list.valueStream().map(JsonNode::asString).distinct();
    }
}
