package ringwatch.base.model;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Who gave out an account's number, as far as its name does not say. Two accounts may have one name and differ in this.
 * It compares as a whole: nothing shows that a number with only a scheme is the one with only an issuer.
 */
public record Numbering(Name account, List<Qualifier> qualifiers) {
    /** The order is part of the stored format. */
    public enum Kind {
        ISSUER,
        SCHEME,
        /** Or whatever other scheme the id of its agent belongs to. */
        CLEARING_SYSTEM,
        AGENT_ISSUER,
        /** Of a number that an earlier release stored without its bank. */
        BANK;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The value is in upper case, and has no spaces. */
    public record Qualifier(Kind kind, String value) {}

    public Numbering {
        qualifiers = qualifiers.stream()
                .sorted(Comparator.comparing(Qualifier::kind))
                .toList();
    }

    /** A numbering that has one has nothing else. */
    public Optional<String> bank() {
        return qualifiers.stream()
                .filter(it -> it.kind == Kind.BANK)
                .map(Qualifier::value)
                .findFirst();
    }
}
