package ringwatch.model;

import java.util.Comparator;
import java.util.List;

/** The one decision on a saved live transfer. It never changes. */
public record Row(Name id, long position, List<Reason> reasons, long decidedAtMicros, long rulesVersion) {
    public Decision decision() {
        if (timedOut()) {
            return Decision.REVIEW;
        }
        return reasons.stream()
                .map(Reason::leadsTo)
                .max(Comparator.naturalOrder())
                .orElse(Decision.APPROVE);
    }

    public boolean timedOut() {
        return reasons.contains(Reason.TIMEOUT);
    }
}
