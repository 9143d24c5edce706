package ringwatch.pipeline.check.trail;

import java.util.List;
import ringwatch.store.Edges;

/** A request for about {@code limit} more of a trail's next legs, nearest in time first. */
record Probe(Trail trail, int limit) {
    /** Work is counted in edges listed. Looking up an account costs as much as listing this many. */
    static final int LOOKUP_WORK = 8;

    /** Most accounts have fewer edges in a band than this, so that one probe settles them. */
    static final int FIRST_LIMIT = 32;

    /** Keeps one answer well under a millisecond of its shard's time. */
    static final int MAX_LIMIT = 8192;

    /** The most work that one round plans. */
    static final int MAX_ROUND_WORK = 32_768;

    static Probe of(Trail trail, long wanted) {
        return new Probe(trail, trail.isProbed() ? Math.clamp(wanted, 1, MAX_LIMIT) : FIRST_LIMIT);
    }

    /** The likely work of listing all that is left of a trail's next legs. */
    static long workLeft(Trail trail) {
        return trail.isProbed() ? LOOKUP_WORK + trail.remaining() : LOOKUP_WORK;
    }

    long likelyWork() {
        return Math.min(workLeft(trail), LOOKUP_WORK + limit);
    }

    /**
     * Moves the trail's cursor past the slice, and adds the longer trails that the slice's edges make. They are probed
     * in this order, and the nearest in time has the most legs that can follow it.
     */
    void extend(Edges.Slice slice, Scope scope, List<Trail> longer) {
        trail.onListed(slice);
        long[] edges = slice.edges();
        for (int i = 0; i < edges.length; i += Edges.Slice.STRIDE) {
            if (trail.mayEnter(edges[i], scope)) {
                longer.add(trail.then(edges[i], edges[i + 1], edges[i + 2], edges[i + 3], scope));
            }
        }
    }
}
