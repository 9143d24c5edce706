package ringwatch.serve;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;

/**
 * The accounts for which a request has a row that needs a second approval. Only the last row of each may be offered: if two
 * waited, the approval of the first would outdate the last.
 */
final class GuardedAccounts {
    private final List<Event.Account> unlinking;
    private final Map<Name, Event.Account> lastRows = new HashMap<>();

    GuardedAccounts(List<Event.Account> unlinking, List<Event> request) {
        this.unlinking = unlinking;
        unlinking.forEach(row -> lastRows.put(row.account(), row));
        for (var event : request) {
            if (event instanceof Event.Account row) {
                lastRows.replace(row.account(), row);
            }
        }
    }

    boolean isReplaced(Event event) {
        return event instanceof Event.Account row && !row.equals(lastRows.getOrDefault(row.account(), row));
    }

    /** Tells the ledger which of the remaining rows to hold back. */
    List<Precondition.Thing> unlinked() {
        return unlinking.stream()
                .filter(row -> !isReplaced(row))
                .<Precondition.Thing>map(row -> new Precondition.Thing.Unlinked(row.account()))
                .toList();
    }
}
