package ringwatch.serve.casework;

import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** The banks that have had a token revoked, or one that expires, whose prefixes a search must still try. They are kept as notes on one subject. */
public final class FormerBanks {
    /** No account has a space in its name. */
    static final Name SUBJECT = Name.of("former banks");

    private FormerBanks() {}

    public static Event note(String bank, String by, long atMicros) {
        return new Event.Acted(new Action(Action.Target.ACCOUNT, SUBJECT, Action.Verb.NOTE, by, atMicros, bank, 0, 0));
    }

    static boolean isNote(Event event) {
        return event instanceof Event.Acted(var action)
                && action.target() == Action.Target.ACCOUNT
                && action.subject().equals(SUBJECT);
    }

    static Stream<String> namesIn(History history) {
        return history.entries().stream().map(entry -> entry.action().why());
    }
}
