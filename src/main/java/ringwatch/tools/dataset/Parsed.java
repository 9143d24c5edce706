package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;

/** A chunk's valid rows, with their lines, and the causes of the others by line. */
record Parsed(List<Event> events, List<Long> lines, SortedMap<Long, String> problems) {
    Parsed() {
        this(new TreeMap<>());
    }

    Parsed(SortedMap<Long, String> problems) {
        this(new ArrayList<>(), new ArrayList<>(), problems);
    }

    void add(Event event, long line) {
        events.add(event);
        lines.add(line);
    }

    /** Leaves out the rows that are to be skipped. Runs on any thread. */
    static Parsed of(List<TableRow> rows) {
        var parsed = new Parsed();
        for (var row : rows) {
            try {
                if (!row.isSkipped()) {
                    parsed.add(row.event(), row.line());
                }
            } catch (BadInput e) {
                parsed.problems.put(row.line(), String.valueOf(e.getMessage()));
            }
        }
        return parsed;
    }

    int size() {
        return events.size() + problems.size();
    }

    /** The valid rows on these lines. Both share their problems. */
    Parsed only(Set<Long> some) {
        var picked = new Parsed(problems);
        for (int i = 0; i < events.size(); i++) {
            if (some.contains(lines.get(i))) {
                picked.add(events.get(i), lines.get(i));
            }
        }
        return picked;
    }
}
