package ringwatch.tools.dataset;

import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Gatherers;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;

/** Keeps out of an import the rows that need a second approval, and finds those of them that would have changed something. */
final class GuardedRows {
    static final String CAUSE = "this needs a second approval, so it is not saved. Send it to /v1/flags";

    private final RingwatchClient client;
    private final boolean areGuarded;
    private final NavigableMap<Long, Event> byLine = new ConcurrentSkipListMap<>();

    GuardedRows(RingwatchClient client, FileKind kind) {
        this.client = client;
        areGuarded = kind == FileKind.FLAGS
                && client.get("/v1/rules").join().orThrow().json().hasNonNull("second_approval_from");
    }

    /** Gives the others. Runs on any thread. */
    Parsed takeFrom(Parsed all) {
        if (!areGuarded) {
            return all;
        }
        var others = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            if (all.events().get(i) instanceof Event.Flagged flagged && flagged.loosens()) {
                byLine.put(all.lines().get(i), flagged);
            } else {
                others.add(all.events().get(i), all.lines().get(i));
            }
        }
        return others;
    }

    boolean has(long line) {
        return byLine.containsKey(line);
    }

    /** Once the others are saved. A file that only repeats the exemptions in force has none. */
    List<Long> linesNotInForce() {
        var finder = StaleRows.notInForce(client);
        return byLine.keySet().stream()
                .gather(Gatherers.windowFixed(TableImport.ROWS_AGAIN))
                .flatMap(lines -> finder.among(lines.stream().map(byLine::get).toList()).join().stream()
                        .sorted()
                        .map(lines::get))
                .toList();
    }
}
