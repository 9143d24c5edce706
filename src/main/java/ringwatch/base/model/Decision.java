package ringwatch.base.model;

import java.util.Locale;

/** What a bank should do with a transfer, weakest first. */
public enum Decision {
    APPROVE,
    REVIEW,
    HOLD;

    private final String label = name().toLowerCase(Locale.ROOT);

    public String label() {
        return label;
    }
}
