package ringwatch.base.model;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        BANK,
        /** All that names the agent's branch, beside the id in the account's name. */
        @Since(6)
        BRANCH;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a numbering tells. Each is claimed by itself, so a transaction may leave out one and give another. */
    public enum Aspect {
        ORIGIN,
        BANK,
        BRANCH
    }

    /** The value is in upper case, and has no spaces. */
    public record Qualifier(Kind kind, String value) {}

    public Numbering {
        qualifiers = qualifiers.stream()
                .sorted(Comparator.comparing(Qualifier::kind))
                .toList();
    }

    /** Of a transfer's, as its {@link Fingerprint} has it. The text is part of the stored format. */
    public static long digest(List<Numbering> numberings) {
        return Fingerprint.digest(numberings.stream()
                .flatMap(it ->
                        it.qualifiers.stream().map(given -> it.account + " " + given.kind.label() + " " + given.value))
                .collect(Collectors.joining(" ")));
    }

    /** As format 5 knows them. */
    public static List<Numbering> withoutBranches(List<Numbering> numberings) {
        return numberings.stream().filter(it -> it.aspect() != Aspect.BRANCH).toList();
    }

    /** A bank or a branch stands alone in its numbering. */
    public Aspect aspect() {
        var kinds = qualifiers.stream().map(Qualifier::kind).toList();
        return kinds.contains(Kind.BANK) ? Aspect.BANK : kinds.contains(Kind.BRANCH) ? Aspect.BRANCH : Aspect.ORIGIN;
    }

    /** For two of one name: whether the claim of one can get the other refused. */
    public boolean mayContradict(Numbering other) {
        return aspect() == other.aspect()
                ? !equals(other)
                : !places().isEmpty() && !other.places().isEmpty();
    }

    /** What may name its branch: the ids of a branch, or an issuer. */
    public List<String> places() {
        return qualifiers.stream()
                .flatMap(it -> it.kind == Kind.BRANCH
                        ? Stream.of(it.value.split("/", -1))
                        : it.kind == Kind.ISSUER ? Stream.of(it.value) : Stream.empty())
                .toList();
    }

    /** Whether it says all that the other does. Only a branch may be named by some of its ids. */
    boolean covers(Numbering other) {
        return equals(other)
                || (aspect() == Aspect.BRANCH
                        && other.aspect() == Aspect.BRANCH
                        && places().containsAll(other.places()));
    }

    /** Those that tell which agent the name's first part means. */
    List<Qualifier> ofAgent() {
        return qualifiers.stream()
                .filter(it -> it.kind != Kind.ISSUER && it.kind != Kind.SCHEME)
                .toList();
    }
}
