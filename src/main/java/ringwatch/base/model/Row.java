package ringwatch.base.model;

import java.util.List;

/**
 * The one decision on a saved live transfer. It never changes.
 *
 * @param reasons the strong findings, or the timeout. They alone decide
 */
public record Row(
        Name id,
        long position,
        List<Reason> reasons,
        long decidedAtMicros,
        long rulesVersion,
        @Since(4) List<Reason> weakReasons) {
    /** With no weak finding. */
    public Row(Name id, long position, List<Reason> reasons, long decidedAtMicros, long rulesVersion) {
        this(id, position, reasons, decidedAtMicros, rulesVersion, List.of());
    }

    public Decision decision() {
        return decisionFor(reasons);
    }

    public static Decision decisionFor(List<Reason> reasons) {
        var decision = Decision.APPROVE;
        for (int i = 0; i < reasons.size(); i++) {
            var next = reasons.get(i).leadsTo();
            decision = next.compareTo(decision) > 0 ? next : decision;
        }
        return reasons.contains(Reason.TIMEOUT) ? Decision.REVIEW : decision;
    }

    public boolean timedOut() {
        return reasons.contains(Reason.TIMEOUT);
    }
}
