package ringwatch.serve.casework;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Stretches of the feed of decisions in which a shard has no unresolved timeout, as far as scans have found. A resolution
 * is final, as is forgetting, and the feed grows only at its end, so they stay true, and losing them costs only time. Any thread may call.
 */
final class ResolvedRuns {
    private static final int MAX_RUNS = 2048;

    /** From the number before a run to its last. No two touch. */
    private final NavigableMap<Long, Long> runs = new TreeMap<>();

    /** The end of the run that goes on after this number, or else the number itself. */
    synchronized long skip(long number) {
        var run = runs.floorEntry(number);
        return run == null ? number : Math.max(number, run.getValue());
    }

    synchronized void add(long after, long through) {
        if (through <= after) {
            return;
        }
        var before = runs.floorEntry(after);
        long start = before != null && before.getValue() >= after ? before.getKey() : after;
        long end = skip(through);
        runs.subMap(start, true, end, true).clear();
        runs.put(start, end);
        if (runs.size() > MAX_RUNS) {
            runs.pollLastEntry();
        }
    }
}
