package ringwatch.base.model;

import java.util.Locale;

/** What a reason does when its finding is strong. The order is part of the stored format. */
public enum Effect {
    /** It is not checked. */
    OFF(Decision.APPROVE),
    /** It raises its alert and opens its case, but stops nothing. */
    WATCH(Decision.APPROVE),
    REVIEW(Decision.REVIEW),
    HOLD(Decision.HOLD);

    private final Decision decision;

    Effect(Decision decision) {
        this.decision = decision;
    }

    public Decision decision() {
        return decision;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
