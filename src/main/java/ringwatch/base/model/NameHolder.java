package ringwatch.base.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The account that has a name, by the numberings that are known to mean it. With none, the name is free.
 *
 * @param hearsay the claim of a bank that has paid the account, as long as nobody else has vouched for it
 * @param isFlagged somebody has judged the account that has the name, so no other may take its place
 */
public record NameHolder(
        List<Numbering> numberings,
        @Since(6) Event.@Nullable Numbered hearsay,
        @Since(6) boolean isFlagged) {
    public static final NameHolder NONE = new NameHolder(List.of());

    public NameHolder(List<Numbering> numberings) {
        this(numberings, null, false);
    }

    public NameHolder flagged(boolean isSo) {
        return new NameHolder(numberings, hearsay, isSo);
    }

    /** Whether the name is taken, and nothing says that this is the same account. */
    public boolean excludes(Numbering given) {
        return !numberings.contains(given) && !rivalsOf(given).isEmpty();
    }

    /** Those that say the same kind of thing. */
    public List<Numbering> rivalsOf(Numbering given) {
        return numberings.stream().filter(it -> it.aspect() == given.aspect()).toList();
    }

    public boolean refuses(Event.Numbered claim) {
        return excludes(claim.numbering()) && !yieldsTo(claim);
    }

    /** The account's own bank knows best how it is described. A bank that says two things itself has two accounts in mind. */
    private boolean yieldsTo(Event.Numbered claim) {
        return hearsay != null
                && !isFlagged
                && claim.isOfPayer()
                && !claim.sender().equals(hearsay.sender())
                && claim.numbering().mayBeAt(hearsay.numbering());
    }

    /** A claim counts only if nothing before it contradicts it. */
    public NameHolder after(Event.Numbered event) {
        var given = event.numbering();
        boolean isClaim = event.verb() == Event.Numbered.Verb.CLAIM;
        boolean isKnown = numberings.contains(given);
        if (isClaim && (refuses(event) || (isKnown && !event.isOfPayer()))) {
            return this;
        }
        var held = new ArrayList<>(numberings);
        if (event.isRemoval()) {
            held.remove(given);
        } else if (!isKnown) {
            held.removeAll(isClaim ? rivalsOf(given) : List.of());
            held.add(given);
        }
        var unconfirmed = event.witness() != null && !event.isOfPayer() ? event : null;
        return new NameHolder(
                List.copyOf(held), given.aspect() == Numbering.Aspect.ORIGIN ? unconfirmed : hearsay, isFlagged);
    }

    /** Of a number that an earlier release stored without its bank. */
    public List<String> banks() {
        return numberings.stream()
                .filter(it -> it.aspect() == Numbering.Aspect.BANK)
                .map(it -> it.qualifiers().getFirst().value())
                .toList();
    }
}
