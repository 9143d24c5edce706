package ringwatch.pipeline.check.lists;

import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapBudget;

/**
 * The sizes and the pace of a {@link ListCache}.
 *
 * @param leastEdges an account with fewer edges in all is never cached
 * @param mostHeldShare a node that holds this share of the shards, or more, caches nothing
 * @param sealedEdges how many recent edges of a list make a run
 * @param stepEdges how many one page or one step of a merge takes
 * @param crowdEdges as {@link Thinner#CROWD_EDGES}
 * @param recentBytes of the heap, for edges that are in no run yet
 * @param tickNanos the time between two rounds of upkeep
 */
public record CacheLimits(
        int leastEdges,
        double mostHeldShare,
        int sealedEdges,
        int stepEdges,
        int crowdEdges,
        long recentBytes,
        long tickNanos) {
    public static final CacheLimits DEFAULT = new CacheLimits(
            8192,
            0.5,
            512,
            8192,
            Thinner.CROWD_EDGES,
            HeapBudget.recentBytes(HeapBudget.HEAP_BYTES) / 3,
            Nanos.seconds(1));

    /** However large the heap: each takes time from every round of upkeep. */
    private static final int MOST_LISTS = 512;

    /** Twice what an edge takes on the heap, since a list may have two runs' worth before a merge. */
    private static final int BYTES_PER_SEALED_EDGE = 144;

    int mostLists() {
        return (int) Math.min(MOST_LISTS, recentBytes / sealedEdges / BYTES_PER_SEALED_EDGE);
    }
}
