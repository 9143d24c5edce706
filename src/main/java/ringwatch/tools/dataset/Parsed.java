package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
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

    Parsed followedBy(Parsed later) {
        events.addAll(later.events);
        lines.addAll(later.lines);
        problems.putAll(later.problems);
        return this;
    }
}
