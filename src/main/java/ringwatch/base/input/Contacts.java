package ringwatch.base.input;

import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/**
 * A mule flag on a customer's email or phone would stop nothing. Yet a wallet's id may be just that. So such a flag is refused
 * if the cluster knows its subject as an identifier, and not as an account.
 */
public final class Contacts {
    private Contacts() {}

    /** The identifier that the subject of a new mule flag reads as, if it does. */
    public static Optional<Name> flaggedBy(Event.Flagged row) {
        var text = row.subject().toString();
        var kind = text.contains("@") ? "email:" : text.startsWith("+") ? "phone:" : null;
        try {
            return kind == null || row.flag() != Flag.MULE || row.remove()
                    ? Optional.empty()
                    : Optional.of(Name.of(Names.anyIdentifier("subject", kind + text)));
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    public static String refusalOf(Event.Flagged row) {
        return "subject: " + row.subject() + " is a known email or phone, which cannot be a mule. Flag its holder's"
                + " accounts. If it is an account's id too, save that account first";
    }
}
