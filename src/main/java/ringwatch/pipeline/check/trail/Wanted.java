package ringwatch.pipeline.check.trail;

import ringwatch.store.Edges;

/**
 * A probe as a shard sees it.
 *
 * @param followedBy unless it is 0, out-edges that no leg follows by this time are of no use, and may be left out
 */
record Wanted(Edges.Band band, int limit, long followedBy) {
    Wanted(Edges.Band band, int limit) {
        this(band, limit, 0);
    }

    boolean onwardOnly() {
        return followedBy != 0;
    }
}
