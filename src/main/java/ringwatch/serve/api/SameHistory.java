package ringwatch.serve.api;

import java.util.UUID;
import ringwatch.serve.Service;

/** Refuses an action whose author's view is from before a restore. */
record SameHistory(Service service, UUID cluster) {
    Routes.Handler guard(Seen.Action action) {
        return Seen.reading(service, action);
    }
}
