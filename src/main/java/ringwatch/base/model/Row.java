package ringwatch.base.model;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toUnmodifiableList;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one decision on a saved live transfer. It never changes.
 *
 * @param reasons the strong findings that stop it, or the timeout
 * @param watchedReasons the strong findings that stop nothing
 * @param ruled the decision, unless it is what the reasons usually lead to
 */
public record Row(
        Name id,
        long position,
        List<Reason> reasons,
        long decidedAtMicros,
        long rulesVersion,
        @Since(4) List<Reason> weakReasons,
        @Since(6) List<Reason> watchedReasons,
        @Since(6) @Nullable Decision ruled) {
    /** With no weak finding. */
    public Row(Name id, long position, List<Reason> reasons, long decidedAtMicros, long rulesVersion) {
        this(id, position, reasons, decidedAtMicros, rulesVersion, List.of());
    }

    /** Each reason does what it usually does. */
    public Row(
            Name id,
            long position,
            List<Reason> reasons,
            long decidedAtMicros,
            long rulesVersion,
            List<Reason> weakReasons) {
        this(id, position, reasons, decidedAtMicros, rulesVersion, weakReasons, List.of(), null);
    }

    /** What the rules make of these findings. */
    public static Row under(
            Rules rules, Name id, long position, List<Reason> strong, List<Reason> weak, long decidedAtMicros) {
        if (!dependsOnRules(strong)) {
            return new Row(id, position, strong, decidedAtMicros, rules.version(), weak);
        }
        var byWatch =
                strong.stream().collect(partitioningBy(reason -> rules.watches(reason, id), toUnmodifiableList()));
        var stopping = Objects.requireNonNull(byWatch.get(false));
        var decision = strongestOf(stopping, reason -> rules.effectOf(reason, id));
        return new Row(
                id,
                position,
                stopping,
                decidedAtMicros,
                rules.version(),
                weak,
                Objects.requireNonNull(byWatch.get(true)),
                decision == usualDecision(stopping) ? null : decision);
    }

    /** No rule bears on a timeout. Every node reads each row, and timeouts come by the thousand just when it has no time. */
    public static boolean dependsOnRules(List<Reason> strong) {
        return !strong.isEmpty() && !(strong.size() == 1 && strong.getFirst() == Reason.TIMEOUT);
    }

    public static Decision usualDecision(List<Reason> reasons) {
        return strongestOf(reasons, Reason::usualEffect);
    }

    public Decision decision() {
        return ruled != null ? ruled : usualDecision(reasons);
    }

    private static Decision strongestOf(List<Reason> reasons, Function<Reason, Effect> effects) {
        var decision = Decision.APPROVE;
        for (int i = 0; i < reasons.size(); i++) {
            var next = effects.apply(reasons.get(i)).decision();
            decision = next.compareTo(decision) > 0 ? next : decision;
        }
        return reasons.contains(Reason.TIMEOUT) ? Decision.REVIEW : decision;
    }

    public boolean timedOut() {
        return reasons.contains(Reason.TIMEOUT);
    }
}
