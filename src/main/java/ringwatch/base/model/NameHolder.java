package ringwatch.base.model;

import java.util.List;

/** The account that has a name, by the numberings that are known to mean it. With none, the name is free. */
public record NameHolder(List<Numbering> numberings) {
    public boolean has(Numbering given) {
        return numberings.contains(given);
    }

    /** Whether the name is taken, and nothing says that this is the same account. */
    public boolean excludes(Numbering given) {
        return !has(given) && !ofTransactions().isEmpty();
    }

    /** Those that a transaction may bring. */
    public List<Numbering> ofTransactions() {
        return numberings.stream().filter(it -> it.bank().isEmpty()).toList();
    }

    /** Of a number that an earlier release stored without its bank. */
    public List<String> banks() {
        return numberings.stream().flatMap(it -> it.bank().stream()).toList();
    }
}
