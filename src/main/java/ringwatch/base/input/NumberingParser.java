package ringwatch.base.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;

/** Reads who gave out an account's number. */
public final class NumberingParser {
    private NumberingParser() {}

    /** Like an account's id, it has no letter case and no spaces. A branch has no dashes either, as sort codes are written with them. */
    public static Numbering.Qualifier qualifier(String field, Numbering.Kind kind, String text) {
        var normal = Names.composed(Names.upperCaseWithoutSpaces(Names.text(field, text)));
        return new Numbering.Qualifier(
                kind,
                switch (kind) {
                    case BANK -> bankOf(Names.anyAccount(field, normal + ":1"));
                    case BRANCH -> normal.replace("-", "");
                    case ISSUER, SCHEME, CLEARING_SYSTEM, AGENT_ISSUER -> Names.anyId(field, normal);
                });
    }

    /** Empty for an account whose name has none. */
    public static String bankOf(String account) {
        return account.substring(0, Math.max(0, account.lastIndexOf(':')));
    }

    /** An admin's row, which has an account and either its bank, its branch, or all the other qualifiers that its transactions bring. */
    public static Event.Numbered row(Fields row) {
        var account = Names.anyAccount("account", Objects.requireNonNullElse(row.get("account"), ""));
        var qualifiers = new ArrayList<Numbering.Qualifier>();
        for (var kind : Numbering.Kind.values()) {
            var text = row.get(kind.label());
            if (text != null && !text.isBlank()) {
                qualifiers.add(qualifier(kind.label(), kind, text));
            }
        }
        var numbering = new Numbering(Name.of(account), qualifiers);
        if (qualifiers.isEmpty() || (numbering.aspect() != Numbering.Aspect.ORIGIN && qualifiers.size() > 1)) {
            var kinds = Arrays.stream(Numbering.Kind.values()).map(Numbering.Kind::label);
            throw new BadInput(kinds.collect(Collectors.joining(", ")) + ": got " + qualifiers.size()
                    + " of these, expected all that the account's transactions have, or branch or bank alone");
        }
        var remove = row.get("remove");
        var verb = remove != null && EventParser.bool("remove", remove)
                ? Event.Numbered.Verb.REMOVE
                : Event.Numbered.Verb.ADD;
        return new Event.Numbered(numbering, verb);
    }
}
