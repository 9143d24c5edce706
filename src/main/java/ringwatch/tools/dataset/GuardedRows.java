package ringwatch.tools.dataset;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;

/** Keeps out of an import the rows that need a second approval. */
final class GuardedRows {
    static final String CAUSE = "this needs a second approval, so it is not saved. Send it to the API";

    private final boolean areGuarded;
    private final Set<Long> lines = ConcurrentHashMap.newKeySet();

    GuardedRows(RingwatchClient client, FileKind kind) {
        areGuarded = kind != FileKind.HISTORY
                && client.get("/v1/rules").join().orThrow().json().hasNonNull("second_approval_from");
    }

    /** Gives the others. Runs on any thread. */
    Parsed takeFrom(Parsed all) {
        if (!areGuarded) {
            return all;
        }
        var others = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            var event = all.events().get(i);
            if (event instanceof Event.Flagged flagged ? flagged.loosens() : event.isRemoval()) {
                lines.add(all.lines().get(i));
            } else {
                others.add(all.events().get(i), all.lines().get(i));
            }
        }
        return others;
    }

    boolean has(long line) {
        return lines.contains(line);
    }
}
