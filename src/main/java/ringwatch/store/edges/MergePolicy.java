package ringwatch.store.edges;

import java.util.Arrays;

/**
 * Keeps each run of a shard well larger than all newer ones together, so that their number is a small logarithm. While edges
 * pour in, rewriting is what limits the rate, so it merges lazily. Otherwise it is eager, since each run that a read need not touch
 * saves two cache misses. An import leaves nearly all edges due for an eager merge, so beside live traffic the large ones are
 * spread out. Owned by the slow thread.
 */
final class MergePolicy {
    /** It keeps a full-size shard within this. */
    static final int MOST_USUAL_RUNS = 7;

    private record Rule(double growth, int minRuns) {}

    /** For piles, which nobody reads: about nine like runs at once. Each edge of a full-size shard is then rewritten twice. */
    private static final Rule TIERED = new Rule(0.14, 9);

    private static final Rule LAZY = new Rule(2, 3);
    private static final Rule EAGER = new Rule(8, 2);

    /** Every node makes these merges, and each reads the result less often than a shard's own node would. */
    private static final Rule CACHED = new Rule(4, 2);

    /** Live traffic leaves less than this between two freezes, and an import more. */
    private static final long BUSY_RECENT_BYTES = 64 << 20;

    /** Only piles grow so large. */
    private static final long PILED_RECENT_BYTES = 3 * BUSY_RECENT_BYTES;

    /** Merging this many takes about a quarter of a second. */
    private static final long LARGE_EDGES = 1_000_000;

    private static final int SEALS_PER_LARGE_MERGE = 6;

    /** Keeps the numbers of a run's edges and slots within an int. */
    private static final long MAX_EDGES = 1L << 30;

    private long recentBytes = BUSY_RECENT_BYTES;
    private int sealsSinceLargeMerge;

    /** The recent part grew this large before it was sealed. */
    void onSealed(long bytes) {
        recentBytes = bytes;
        sealsSinceLargeMerge = Math.min(sealsSinceLargeMerge + 1, SEALS_PER_LARGE_MERGE);
    }

    /** Whether the last seal was of a large import that has the node to itself. */
    boolean isPiling() {
        return recentBytes >= PILED_RECENT_BYTES;
    }

    void onMerged(long edges) {
        sealsSinceLargeMerge = edges > LARGE_EDGES ? 0 : sealsSinceLargeMerge;
    }

    /** How many of the newest runs to merge now, or 0. The sizes are in edges, oldest first. */
    int newestToMerge(long[] sizes) {
        int lazily = newestToMerge(sizes, LAZY, MAX_EDGES);
        if (recentBytes >= BUSY_RECENT_BYTES) {
            return isPiling() ? newestToMerge(sizes, TIERED, MAX_EDGES) : lazily;
        }
        boolean mayBeLarge = recentBytes == 0 || sealsSinceLargeMerge == SEALS_PER_LARGE_MERGE;
        int eagerly = newestToMerge(sizes, EAGER, mayBeLarge ? MAX_EDGES : LARGE_EDGES);
        return sizes.length - Math.max(0, eagerly - 1) > MOST_USUAL_RUNS ? Math.max(lazily, eagerly) : eagerly;
    }

    /** For a {@link CachedList}: the first of the runs that are to become one with so many new edges. */
    static int firstToMergeWith(long[] sizes, long newEdges) {
        long[] all = Arrays.copyOf(sizes, sizes.length + 1);
        all[sizes.length] = newEdges;
        return all.length - Math.max(1, newEdges == 0 ? 0 : newestToMerge(all, CACHED, MAX_EDGES));
    }

    private static int newestToMerge(long[] sizes, Rule rule, long mostEdges) {
        int chosen = 0;
        long newer = 0;
        for (int count = 1; count <= sizes.length; count++) {
            long size = sizes[sizes.length - count];
            if (count >= rule.minRuns && size <= rule.growth * newer && size + newer <= mostEdges) {
                chosen = count;
            }
            newer += size;
        }
        return chosen;
    }
}
