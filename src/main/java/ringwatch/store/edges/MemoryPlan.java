package ringwatch.store.edges;

import java.util.Comparator;
import java.util.List;
import ringwatch.store.edges.Run.Footer;
import ringwatch.store.edges.Run.Form;

/**
 * Which form each run should have within some memory. The largest give way first: they change least, and one read of theirs
 * gives the most of a list. What the plan leaves is for the cache.
 *
 * @param coldFromBytes a run of this size or more is not whole
 * @param bareFromBytes nor cold
 */
record MemoryPlan(long coldFromBytes, long bareFromBytes) {
    /** The cache wants this part of what the cold runs leave on disk. */
    private static final int CACHE_DIVISOR = 3;

    /** Runs this much smaller are the shards' newer ones. They give way only until the cache has half of what summaries leave. */
    private static final int NEWER_DIVISOR = 4;

    /** With less than this part of the summaries for a cache, even the hubs would be read from disk. */
    private static final int LEAST_CACHE_DIVISOR = 4;

    static MemoryPlan of(List<Footer> runs, long memoryBytes) {
        var largestFirst = runs.stream()
                .sorted(Comparator.comparingLong(Footer::offset).reversed())
                .toList();
        long allCold = bytesOf(runs, Form.COLD);
        if (allCold > memoryBytes) {
            return new MemoryPlan(0, sizeThatSaves(largestFirst, allCold - memoryBytes, Form.COLD, Form.BARE));
        }
        long excess = Math.max(0, bytesOf(runs, Form.WHOLE) - memoryBytes);
        long wanted = excess / (CACHE_DIVISOR - 1);
        long owed = Math.min(wanted, (memoryBytes - allCold) / 2);
        long forWanted = sizeThatSaves(largestFirst, excess + wanted, Form.WHOLE, Form.COLD);
        long forOwed = sizeThatSaves(largestFirst, excess + owed, Form.WHOLE, Form.COLD);
        return new MemoryPlan(Math.max(forWanted, forOwed / NEWER_DIVISOR), Long.MAX_VALUE);
    }

    static long leastBytes(List<Footer> runs) {
        long allCold = bytesOf(runs, Form.COLD);
        return Math.min(bytesOf(runs, Form.WHOLE), allCold + allCold / LEAST_CACHE_DIVISOR);
    }

    Form formOf(Footer run) {
        return run.offset() >= bareFromBytes ? Form.BARE : run.offset() >= coldFromBytes ? Form.COLD : Form.WHOLE;
    }

    private static long sizeThatSaves(List<Footer> largestFirst, long bytes, Form from, Form to) {
        long size = Long.MAX_VALUE;
        long saved = 0;
        for (var run : largestFirst) {
            if (saved < bytes) {
                size = run.offset();
                saved += run.memoryBytes(from) - run.memoryBytes(to);
            }
        }
        return size;
    }

    private static long bytesOf(List<Footer> runs, Form form) {
        return runs.stream().mapToLong(run -> run.memoryBytes(form)).sum();
    }
}
