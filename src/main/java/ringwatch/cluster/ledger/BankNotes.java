package ringwatch.cluster.ledger;

import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** A bank stays known when its token has ended, by a note on one subject. */
public final class BankNotes {
    /** No account has a space in its name. */
    public static final Name SUBJECT = Name.of("former banks");

    private BankNotes() {}

    public static Event of(String bank, String by, long atMicros) {
        return new Event.Acted(new Action(Action.Target.ACCOUNT, SUBJECT, Action.Verb.NOTE, by, atMicros, bank, 0, 0));
    }
}
