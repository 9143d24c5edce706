package ringwatch.tools.dataset;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import ringwatch.base.input.Contacts;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/** Finds the rows of a file that flag one of the {@link Contacts}. They are saved, since a later file may make an account of it. */
final class ContactRows {
    private static final int CALLS_AT_ONCE = 16;

    private final RingwatchClient client;
    private final Map<Long, Event.Flagged> doubtful = new ConcurrentSkipListMap<>();

    ContactRows(RingwatchClient client) {
        this.client = client;
    }

    /** Runs on any thread. */
    void note(Parsed rows) {
        for (int i = 0; i < rows.events().size(); i++) {
            if (rows.events().get(i) instanceof Event.Flagged row
                    && Contacts.flaggedBy(row).isPresent()) {
                doubtful.put(rows.lines().get(i), row);
            }
        }
    }

    /** Gives the line and the cause of each, and tells whether there was none. */
    boolean name(BiConsumer<Long, String> listener) {
        var idle = doubtful.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        CALLS_AT_ONCE, row -> Optional.of(row).filter(_ -> namesContact(row.getValue()))))
                .flatMap(Optional::stream)
                .toList();
        idle.forEach(row -> listener.accept(row.getKey(), Contacts.refusalOf(row.getValue())));
        return idle.isEmpty();
    }

    private boolean namesContact(Event.Flagged row) {
        return Contacts.flaggedBy(row)
                        .filter(identifier -> hasTies("identifier", identifier))
                        .isPresent()
                && !hasTies("account", row.subject());
    }

    /** The flag alone makes an account known. */
    private boolean hasTies(String kind, Name name) {
        var reply = client.get("/v1/neighbours?kind=" + kind + "&id=" + Call.encode(name.toString()))
                .join();
        return reply.status() != 404
                && reply.orThrow()
                        .json()
                        .required("groups")
                        .valueStream()
                        .anyMatch(group -> group.required("count").asLong() > 0);
    }
}
