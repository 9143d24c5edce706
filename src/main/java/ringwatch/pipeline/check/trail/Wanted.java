package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import ringwatch.store.Direction;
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

    /** Whether its slice has, as far as the cut, every edge that the other's must have. */
    boolean covers(Wanted other) {
        var part = other.band;
        return band.account() == part.account()
                && band.direction() == part.direction()
                && band.nearTime() == part.nearTime()
                && band.pastRef() == part.pastRef()
                && band.unwanted() == part.unwanted()
                && band.minAmount() <= part.minAmount()
                && band.maxAmount() >= part.maxAmount()
                && band.minTime() <= part.minTime()
                && band.maxTime() >= part.maxTime()
                && (!onwardOnly() || (other.onwardOnly() && followedBy >= other.followedBy));
    }

    /** Its own slice, from that of a probe which covers it. The limit is the other's. */
    Edges.Slice partOf(Edges.Slice wider) {
        long[] edges = wider.edges();
        var kept = new LongArrayList(edges.length);
        for (int at = 0; at < edges.length; at += STRIDE) {
            long amount = edges[at + 1];
            if (amount >= band.minAmount() && amount <= band.maxAmount() && band.spans(edges[at + 2], edges[at + 3])) {
                kept.addElements(kept.size(), edges, at, STRIDE);
            }
        }
        long cutTime = wider.cut().time();
        boolean isCut = band.direction() == Direction.OUT ? cutTime <= band.maxTime() : cutTime >= band.minTime();
        return new Edges.Slice(kept.toLongArray(), wider.cut(), isCut ? wider.remaining() : 0);
    }
}
