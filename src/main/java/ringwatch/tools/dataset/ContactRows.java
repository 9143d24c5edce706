package ringwatch.tools.dataset;

import ringwatch.base.input.Contacts;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/** Refuses the rows of a file that would flag one of the {@link Contacts}. */
record ContactRows(RingwatchClient client) {
    /** Gives the others. Runs on any thread. */
    Parsed takeFrom(Parsed all) {
        if (all.events().isEmpty() || !(all.events().getFirst() instanceof Event.Flagged)) {
            return all;
        }
        var others = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            if (all.events().get(i) instanceof Event.Flagged row && namesContact(row)) {
                others.problems().put(all.lines().get(i), Contacts.refusalOf(row));
            } else {
                others.add(all.events().get(i), all.lines().get(i));
            }
        }
        return others;
    }

    private boolean namesContact(Event.Flagged row) {
        return Contacts.flaggedBy(row)
                        .filter(identifier -> exists("identifier", identifier))
                        .isPresent()
                && !exists("account", row.subject());
    }

    private boolean exists(String kind, Name name) {
        var reply = client.get("/v1/neighbours?kind=" + kind + "&id=" + Call.encode(name.toString()))
                .join();
        return reply.status() != 404 && reply.orThrow().status() == 200;
    }
}
