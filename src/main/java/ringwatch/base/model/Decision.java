package ringwatch.base.model;

import java.util.Locale;

/** What a bank should do with a transfer, weakest first. */
public enum Decision {
    APPROVE,
    REVIEW,
    HOLD;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
