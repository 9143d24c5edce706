package ringwatch.tools.bench;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Reason;
import ringwatch.base.model.ReasonRules;
import ringwatch.tools.audit.Reasons;

/**
 * What the rules made of the transfers that belong to no plant. It goes by their alerts, so a timeout neither counts as a stop nor
 * hides one, and the figures do not depend on the cluster's speed.
 */
final class Innocents {
    private final long[] decisions = new long[Decision.values().length];
    private final Map<Reason, Long> strongFindings = new EnumMap<>(Reason.class);
    private long transfers;
    private long onlyWeak;
    private long timeouts;
    private long fromMules;

    /** A mule's own payment is no innocent one, though no plant has it. */
    void add(int alerted, boolean timedOut, ReasonRules rules) {
        if (Reasons.has(alerted, Reason.FROM_MULE)) {
            fromMules++;
            return;
        }
        var strong = Reasons.list(Reasons.strong(alerted));
        var decision =
                strong.stream().map(reason -> rules.effectOf(reason).decision()).max(Comparator.naturalOrder());
        transfers++;
        decisions[decision.orElse(Decision.APPROVE).ordinal()]++;
        strong.forEach(reason -> strongFindings.merge(reason, 1L, Long::sum));
        onlyWeak += strong.isEmpty() && alerted != 0 ? 1 : 0;
        timeouts += timedOut ? 1 : 0;
    }

    Innocents plus(Innocents other) {
        var both = new Innocents();
        for (var part : List.of(this, other)) {
            Arrays.setAll(both.decisions, i -> both.decisions[i] + part.decisions[i]);
            part.strongFindings.forEach((reason, count) -> both.strongFindings.merge(reason, count, Long::sum));
            both.transfers += part.transfers;
            both.onlyWeak += part.onlyWeak;
            both.timeouts += part.timeouts;
            both.fromMules += part.fromMules;
        }
        return both;
    }

    double heldPercent() {
        return percent(held());
    }

    double stoppedPercent() {
        return percent(stopped());
    }

    List<String> lines() {
        return List.of(
                String.format(
                        Locale.ROOT,
                        "innocent     %,d: %.3f%% held (%,d), %.3f%% held or in review (%,d), apart from %,d timeouts%s",
                        transfers,
                        heldPercent(),
                        held(),
                        stoppedPercent(),
                        stopped(),
                        timeouts,
                        fromMules == 0 ? "" : String.format(Locale.ROOT, " and %,d payments from mules", fromMules)),
                String.format(
                        Locale.ROOT,
                        "%12s %.2f%% had only weak alerts; strong ones: %s",
                        "",
                        percent(onlyWeak),
                        strongFindings.isEmpty() ? "none" : strongCounts()));
    }

    private String strongCounts() {
        return strongFindings.entrySet().stream()
                .map(found -> String.format(
                        Locale.ROOT, "%,d %s", found.getValue(), found.getKey().label()))
                .collect(Collectors.joining(", "));
    }

    private long held() {
        return decisions[Decision.HOLD.ordinal()];
    }

    private long stopped() {
        return transfers - decisions[Decision.APPROVE.ordinal()];
    }

    private double percent(long count) {
        return 100.0 * count / Math.max(1, transfers);
    }
}
