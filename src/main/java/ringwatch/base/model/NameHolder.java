package ringwatch.base.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The account that has a name, by the numberings that are known to mean it. With none, the name is free.
 *
 * @param hearsay those of them that only another bank has given, and that the account's own payment overrules
 */
public record NameHolder(
        List<Numbering> numberings, @Since(7) List<Numbering> hearsay) {
    public static final NameHolder NONE = new NameHolder(List.of());

    public NameHolder(List<Numbering> numberings) {
        this(numberings, List.of());
    }

    /** Whether the name is taken, and nothing says that this is the same account. */
    public boolean excludes(Numbering given) {
        return !accepts(given) && !rivalsOf(given).isEmpty();
    }

    public boolean accepts(Numbering given) {
        return numberings.stream().anyMatch(it -> it.covers(given));
    }

    public boolean refuses(Event.Numbered claim) {
        var given = claim.numbering();
        if (claim.isAlone()
                && rivalsOf(given).stream().allMatch(it -> it.places().isEmpty())
                && isElsewhere(given)) {
            return true;
        }
        return excludes(given) && numberings.stream().noneMatch(it -> givesWay(it, claim));
    }

    /** Those that say the same kind of thing. */
    public List<Numbering> rivalsOf(Numbering given) {
        return numberings.stream().filter(it -> it.aspect() == given.aspect()).toList();
    }

    /** A claim counts only if nothing before it contradicts it. */
    public NameHolder after(Event.Numbered event) {
        var given = event.numbering();
        boolean isClaim = event.verb() == Event.Numbered.Verb.CLAIM;
        if (isClaim && refuses(event)) {
            return this;
        }
        var held = new ArrayList<>(numberings);
        var heard = new ArrayList<>(isClaim ? hearsay : List.of());
        if (event.isRemoval()) {
            held.remove(given);
        } else if (isClaim ? !accepts(given) : !held.contains(given)) {
            held.removeIf(it -> givesWay(it, event));
            held.add(given);
            if (event.side() == Event.Numbered.Side.STRANGER && given.aspect() == Numbering.Aspect.ORIGIN) {
                heard.add(given);
            }
        }
        heard.removeIf(it -> !held.contains(it) || (event.side() == Event.Numbered.Side.PAYER && it.equals(given)));
        return new NameHolder(List.copyOf(held), List.copyOf(heard));
    }

    /** To more ids of the same branch, or to what the account's own bank says. */
    private boolean givesWay(Numbering held, Event.Numbered claim) {
        var given = claim.numbering();
        return (claim.side() != Event.Numbered.Side.UNTOLD && given.covers(held))
                || (claim.side() == Event.Numbered.Side.PAYER
                        && hearsay.contains(held)
                        && given.aspect() == held.aspect()
                        && given.ofAgent().equals(held.ofAgent()));
    }

    /** One message names a branch as the issuer, and another as the agent's. Only the same id shows that it is one branch. */
    private boolean isElsewhere(Numbering given) {
        var known = numberings.stream().flatMap(it -> it.places().stream()).toList();
        return !known.isEmpty() && !given.places().isEmpty() && Collections.disjoint(known, given.places());
    }

    /** Of a number that an earlier release stored without its bank. */
    public List<String> banks() {
        return numberings.stream()
                .filter(it -> it.aspect() == Numbering.Aspect.BANK)
                .map(it -> it.qualifiers().getFirst().value())
                .toList();
    }
}
