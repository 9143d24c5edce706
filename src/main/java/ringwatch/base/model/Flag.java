package ringwatch.base.model;

import java.util.Optional;
import java.util.stream.Stream;

/** What an operator can say of an account or an identifier. The order is part of the stored format. */
public enum Flag {
    MULE("mule"),
    EXEMPT_ACCOUNT("exempt"),
    EXEMPT_IDENTIFIER("exempt"),
    /** Of a group's own treasury. No ring is strong if all its accounts have it. */
    @Since(6)
    TRUSTED("trusted");

    private final String label;

    Flag(String label) {
        this.label = label;
    }

    public String label() {
        return label;
    }

    /** Nothing if no flag of an account has this label. */
    public static Optional<Flag> ofAccount(String label) {
        return Stream.of(MULE, EXEMPT_ACCOUNT, TRUSTED)
                .filter(flag -> flag.label.equals(label))
                .findFirst();
    }
}
