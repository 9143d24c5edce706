package ringwatch.base.model;

import java.util.ArrayList;
import java.util.List;

/** The account that has a name, by the numberings that are known to mean it. With none, the name is free. */
public record NameHolder(List<Numbering> numberings) {
    public static final NameHolder NONE = new NameHolder(List.of());

    /** Whether the name is taken, and nothing says that this is the same account. */
    public boolean excludes(Numbering given) {
        return !numberings.contains(given) && !rivalsOf(given).isEmpty();
    }

    /** Those that say the same kind of thing. */
    public List<Numbering> rivalsOf(Numbering given) {
        return numberings.stream().filter(it -> it.aspect() == given.aspect()).toList();
    }

    /** A claim counts only if nothing before it contradicts it. */
    public NameHolder after(Event.Numbered event) {
        var given = event.numbering();
        if (event.verb() == Event.Numbered.Verb.CLAIM && excludes(given)) {
            return this;
        }
        var held = new ArrayList<>(numberings);
        if (event.isRemoval()) {
            held.remove(given);
        } else if (!held.contains(given)) {
            held.add(given);
        }
        return new NameHolder(List.copyOf(held));
    }

    /** Of a number that an earlier release stored without its bank. */
    public List<String> banks() {
        return numberings.stream()
                .filter(it -> it.aspect() == Numbering.Aspect.BANK)
                .map(it -> it.qualifiers().getFirst().value())
                .toList();
    }
}
