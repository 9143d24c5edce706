package ringwatch.store.reference;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;

/** Some of a shard's reference data, as the events that made it. The next page starts at {@code next} on any copy, unless that is empty. */
public record EventPage(List<Saved> events, byte[] next) {
    /** Of a flag's versions, newest first, leaves out each that only repeats the one before it in time. */
    public static List<Saved> withoutRepeats(List<Saved> events) {
        var changes = new ArrayList<Saved>();
        for (var saved : events) {
            if (saved.event() instanceof Event.Flagged flagged
                    && !changes.isEmpty()
                    && flagged.equals(changes.getLast().event())) {
                changes.removeLast();
            }
            changes.add(saved);
        }
        return changes;
    }
}
