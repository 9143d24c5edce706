package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;

/**
 * Keeps out of a file's chunks all rows about a thing of which one needs a second approval, since the others alone could undo
 * what the file says. The thing's last row is dealt with afterwards.
 */
final class GuardedRows {

    private final boolean areGuarded;
    private final Set<Event> subjects = new HashSet<>();

    GuardedRows(RingwatchClient client, FileKind kind) {
        areGuarded = kind != FileKind.HISTORY
                && client.get("/v1/rules").join().orThrow().json().hasNonNull("second_approval_from");
    }

    /** Reads the whole file. If reading stops, the reading that counts stops at the same place, and says why. */
    void findIn(Table table) throws IOException {
        if (!areGuarded) {
            return;
        }
        try (var chunks = new Chunks(table)) {
            for (var chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
                Parsed.of(chunk.rows()).events().stream()
                        .filter(this::has)
                        .map(StaleRows::subjectOf)
                        .forEach(subjects::add);
            }
        }
    }

    /** Gives the rows about other things. Runs on any thread. */
    Parsed takeFrom(Parsed all) {
        if (subjects.isEmpty()) {
            return all;
        }
        var others = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            if (!subjects.contains(StaleRows.subjectOf(all.events().get(i)))) {
                others.add(all.events().get(i), all.lines().get(i));
            }
        }
        return others;
    }

    /** Only the cluster can tell this of an account's row. */
    boolean has(Event row) {
        return areGuarded && (row instanceof Event.Flagged flagged ? flagged.loosens() : row.isRemoval());
    }

    /** Why the cluster left a row out. */
    String cause() {
        return areGuarded
                ? "this needs a second approval, so it is not saved. Send it to the API"
                : "a note stands on this account or its case, so it is not saved. Read that, and act on the account in the console or the API";
    }
}
