package ringwatch.pipeline.check.lists;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the lists to cache. First come those that searches read most for their size. Before the first transfer nothing has been read,
 * so up to half of the room goes to the accounts that are large both ways. A cached list counts double, so that few change places.
 */
final class ListChoice {
    /** In a run, with its zones. */
    static final int BYTES_PER_EDGE = 23;

    /** A list is worth its copying once searches have lately read this part of its size. */
    private static final double LEAST_USE = 0.25;

    /** Without use, both lists of an account must be this many times as long as the least that is ever cached. */
    private static final int UNUSED_TIMES = 4;

    private static final int CACHED_WEIGHT = 2;

    /** New lists leave this part of the room for growth. */
    private static final int GROWTH_DIVISOR = 8;

    private final int leastEdges;
    private final int mostLists;

    ListChoice(CacheLimits limits) {
        this.leastEdges = limits.leastEdges();
        this.mostLists = limits.mostLists();
    }

    /** The best come first. */
    List<LargeList> among(List<LargeList> lists, long roomBytes) {
        var ranked = lists.stream()
                .filter(list -> isUsed(list) || weight(list) * list.throughput >= (long) UNUSED_TIMES * leastEdges)
                .sorted(Comparator.comparingDouble((LargeList list) -> isUsed(list) ? density(list) : 0)
                        .thenComparingLong(list -> weight(list) * list.throughput)
                        .reversed())
                .toList();
        var chosen = new ArrayList<LargeList>();
        long bytes = 0;
        for (var list : ranked) {
            long withIt = bytes + bytesOf(list);
            if (withIt <= roomFor(list, roomBytes) && chosen.size() < mostLists) {
                chosen.add(list);
                bytes = withIt;
            }
        }
        return chosen;
    }

    private long roomFor(LargeList list, long roomBytes) {
        return list.isCached() ? roomBytes : isUsed(list) ? roomBytes - roomBytes / GROWTH_DIVISOR : roomBytes / 2;
    }

    private boolean isUsed(LargeList list) {
        return density(list) >= LEAST_USE;
    }

    /** A short list costs more than its edges. */
    private double density(LargeList list) {
        return weight(list) * list.use / (list.edges + leastEdges);
    }

    private static int weight(LargeList list) {
        return list.isCached() ? CACHED_WEIGHT : 1;
    }

    private static long bytesOf(LargeList list) {
        var copy = list.copy;
        return Math.max(list.edges * BYTES_PER_EDGE, copy == null ? 0 : copy.runBytes() + copy.recentBytes());
    }
}
