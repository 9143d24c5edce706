package ringwatch.serve.casework;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Stretches of an index that hold only finished work, as far as scans have found. Losing them costs only time. Any thread may call. */
final class Runs<K extends Comparable<K>> {
    private static final int USUAL_MOST = 2048;

    private final int most;

    /** From the start of a run to its end. No two touch. */
    private final NavigableMap<K, K> runs = new TreeMap<>();

    Runs() {
        this(USUAL_MOST);
    }

    Runs(int most) {
        this.most = most;
    }

    /** The end of the run that goes on from this place, or else the place itself. */
    synchronized K skip(K place) {
        var run = runs.floorEntry(place);
        return run == null || run.getValue().compareTo(place) <= 0 ? place : run.getValue();
    }

    synchronized void add(K from, K to) {
        if (to.compareTo(from) <= 0) {
            return;
        }
        var before = runs.floorEntry(from);
        var start = before != null && before.getValue().compareTo(from) >= 0 ? before.getKey() : from;
        var end = skip(to);
        runs.subMap(start, true, end, true).clear();
        runs.put(start, end);
        if (runs.size() > most) {
            runs.pollLastEntry();
        }
    }

    /** Ends any run at a place, and lets it go on from the very next. */
    synchronized void cut(K place, K next) {
        var run = runs.floorEntry(place);
        if (run != null && run.getValue().compareTo(place) > 0) {
            runs.remove(run.getKey());
            add(run.getKey(), place);
            add(next, run.getValue());
        }
    }
}
