package ringwatch.base.model;

import java.util.Locale;

/** Why a transfer is not approved, in the order that a row lists them. */
public enum Reason {
    RING(Decision.HOLD),
    MULE(Decision.HOLD),
    NEAR_MULE(Decision.REVIEW),
    HIGH_RISK_FLOW(Decision.REVIEW),
    TIMEOUT(Decision.REVIEW),
    /** Someone has reported the transfer as fraud. That raises an alert, and is in no row. */
    @Since(4)
    REPORT(Decision.APPROVE);

    private final Decision leadsTo;
    private final String label = name().toLowerCase(Locale.ROOT);

    Reason(Decision leadsTo) {
        this.leadsTo = leadsTo;
    }

    public Decision leadsTo() {
        return leadsTo;
    }

    public String label() {
        return label;
    }
}
