package ringwatch.base.model;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Who gave out an account's number, as far as its name does not say. Two accounts may have one name and differ in this.
 * A kind of qualifier that is not given is not known, and contradicts nothing.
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

    public List<String> values(Kind kind) {
        return qualifiers.stream()
                .filter(it -> it.kind == kind)
                .map(Qualifier::value)
                .toList();
    }

    /** One of the other's qualifiers that shows it to be another account. */
    public Optional<Qualifier> contradictionIn(Numbering other) {
        return other.qualifiers.stream()
                .filter(it -> !qualifiers.contains(it) && !values(it.kind).isEmpty())
                .findFirst();
    }

    public boolean includes(Numbering other) {
        return qualifiers.containsAll(other.qualifiers);
    }
}
