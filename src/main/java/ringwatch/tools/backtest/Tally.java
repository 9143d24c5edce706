package ringwatch.tools.backtest;

import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Adds up the answers of a backtest's steps, in bounded memory. */
final class Tally {
    /** Stands in place of a decision, since a search that was given up has cleared nobody. */
    static final String UNFINISHED = "unfinished";

    /** Held, or sent to review. */
    static final String STOPPED = "stopped";

    /** Approved, with a weak or watched alert. */
    static final String ONLY_WEAK = "only_weak";

    static final List<String> DECISIONS =
            List.of(Decision.HOLD.label(), Decision.REVIEW.label(), Decision.APPROVE.label(), UNFINISHED);
    static final List<String> REASONS = Stream.of(Reason.values())
            .filter(Reason::isFoundByCheck)
            .map(Reason::label)
            .toList();

    private static final int MAX_CAUSES = 500_000;

    private record Count(Side side, String label) {}

    final Causes accounts = new Causes(MAX_CAUSES);
    /** Shared customers too, as an alert's {@code links} name them. */
    final Causes identifiers = new Causes(MAX_CAUSES);

    final BusyAccounts busy = new BusyAccounts();

    private final Map<Side, JsonNode> rules = new EnumMap<>(Side.class);
    private final Map<Count, Long> counts = new HashMap<>();
    private final Map<Side, BigDecimal> amountsStopped = new EnumMap<>(Side.class);
    private BigDecimal amount = BigDecimal.ZERO;
    private long transfers;

    /** The label under which a reason's weak findings are counted. */
    static String weak(String reason) {
        return "weak " + reason;
    }

    /** The label under which a reason's strong findings are counted where it is only watched. */
    static String watched(String reason) {
        return "watched " + reason;
    }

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
        var paid = new BigDecimal(item.required("amount").asString());
        transfers++;
        amount = amount.add(paid);
        busy.add(item);
        for (var side : Side.values()) {
            add(side, item.required(side.field), paid);
        }
    }

    long transfers() {
        return transfers;
    }

    BigDecimal amount() {
        return amount;
    }

    BigDecimal amountStopped(Side side) {
        return amountsStopped.getOrDefault(side, BigDecimal.valueOf(0, amount.scale()));
    }

    JsonNode rules(Side side) {
        return rules.getOrDefault(side, MissingNode.getInstance());
    }

    long count(Side side, String label) {
        return counts.getOrDefault(new Count(side, label), 0L);
    }

    private void add(Side side, JsonNode outcome, BigDecimal paid) {
        var decision = addFindings(side, outcome.required("findings"));
        if (!outcome.required("finished").asBoolean()) {
            countOne(side, UNFINISHED);
            return;
        }
        countOne(side, decision.label());
        if (decision != Decision.APPROVE) {
            countOne(side, STOPPED);
            amountsStopped.merge(side, paid, BigDecimal::add);
        } else if (!outcome.required("findings").isEmpty()) {
            countOne(side, ONLY_WEAK);
        }
    }

    /** Returns what they lead to. */
    private Decision addFindings(Side side, JsonNode findings) {
        var decision = Decision.APPROVE;
        for (var finding : findings) {
            var reason = Reason.valueOf(finding.required("kind").asString().toUpperCase(Locale.ROOT));
            if (finding.required("strength").asString().equals("weak")) {
                countOne(side, weak(reason.label()));
            } else {
                var action =
                        finding.path("action").asString(reason.usualEffect().label());
                var effect = Effect.valueOf(action.toUpperCase(Locale.ROOT));
                decision = effect.decision().compareTo(decision) > 0 ? effect.decision() : decision;
                countOne(side, effect == Effect.WATCH ? watched(reason.label()) : reason.label());
                names(finding.required("accounts")).forEach(name -> accounts.add(name, side, reason));
                names(finding.path("links")).forEach(name -> identifiers.add(name, side, reason));
            }
        }
        return decision;
    }

    private void countOne(Side side, String label) {
        counts.merge(new Count(side, label), 1L, Long::sum);
    }

    private static Stream<String> names(JsonNode list) {
        return list.valueStream().map(JsonNode::asString).distinct();
    }
}
