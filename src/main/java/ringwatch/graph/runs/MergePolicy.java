package ringwatch.graph.runs;

/** Keeps each run of a shard well larger than all newer ones together, so that their number is a small logarithm. */
final class MergePolicy {
    /** Higher means fewer runs to read, and more rewriting. */
    private static final int GROWTH = 2;

    private static final int MIN_RUNS = 3;

    /** Keeps the numbers of a run's edges and slots within an int. */
    private static final long MAX_EDGES = 1L << 30;

    private MergePolicy() {}

    /** How many of the newest runs to merge now, or 0. */
    static int newestToMerge(Run[] runs) {
        int chosen = 0;
        long newer = 0;
        for (int count = 1; count <= runs.length; count++) {
            long size = runs[runs.length - count].size();
            if (count >= MIN_RUNS && size <= GROWTH * newer && size + newer <= MAX_EDGES) {
                chosen = count;
            }
            newer += size;
        }
        return chosen;
    }
}
