package ringwatch.store.edges;

/** Keeps each run of a shard well larger than all newer ones together, so that their number is a small logarithm. */
enum MergePolicy {
    /** While edges pour in, rewriting is what limits the rate. */
    BUSY(2, 3),
    /** Otherwise there is time to spare, and each run that a read need not touch saves two cache misses. */
    CALM(8, 2);

    /** Either policy keeps a full-size shard within this. */
    static final int MOST_USUAL_RUNS = 7;

    /** Live traffic leaves less than this between two freezes, and an import more. */
    private static final long BUSY_RECENT_BYTES = 64 << 20;

    /** Keeps the numbers of a run's edges and slots within an int. */
    private static final long MAX_EDGES = 1L << 30;

    private final int growth;
    private final int minRuns;

    MergePolicy(int growth, int minRuns) {
        this.growth = growth;
        this.minRuns = minRuns;
    }

    /** The policy that suits a store whose recent part grew this large before it was sealed. */
    static MergePolicy after(long recentBytes) {
        return recentBytes >= BUSY_RECENT_BYTES ? BUSY : CALM;
    }

    /** How many of the newest runs to merge now, or 0. */
    int newestToMerge(Run[] runs) {
        int chosen = 0;
        long newer = 0;
        for (int count = 1; count <= runs.length; count++) {
            long size = runs[runs.length - count].size();
            if (count >= minRuns && size <= growth * newer && size + newer <= MAX_EDGES) {
                chosen = count;
            }
            newer += size;
        }
        return chosen;
    }
}
