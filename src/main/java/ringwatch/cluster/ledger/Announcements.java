package ringwatch.cluster.ledger;

import java.util.Arrays;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;

/** How far notices have come, and the events that wait for the next. */
final class Announcements {
    private final Unannounced waiting = new Unannounced();
    private long through;
    private Cutoff cutoff;

    Announcements(LedgerState state) {
        through = state.announcedThrough();
        cutoff = state.announcedCutoff();
        waiting.add(SavedEvents.unannouncedIn(state));
    }

    long through() {
        return through;
    }

    /** The one in force at the announced position. */
    Cutoff cutoff() {
        return cutoff;
    }

    SavedEvents waiting() {
        return waiting.all();
    }

    void onSaved(SavedEvents events) {
        waiting.add(events);
    }

    /** Only without a gap, so that a lost notice cannot turn a resend into a leg. */
    boolean counts(Proposal.Notice notice) {
        return notice.from() <= through && notice.through() > through;
    }

    /** For a notice that counts. Gives what is new in it. */
    Change.Announced take(Proposal.Notice notice) {
        long before = through;
        long[] voids = notice.voids().length == 0
                ? notice.voids()
                : Arrays.stream(notice.voids())
                        .filter(position -> position > before)
                        .toArray();
        through = notice.through();
        var events = waiting.takeThrough(through, voids);
        events.forEachPlain(saved -> {
            if (saved.event() instanceof Event.Forgot(var next)) {
                cutoff = next;
            }
        });
        return new Change.Announced(through, voids, events);
    }
}
