package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import ringwatch.store.Edges;

/**
 * How near in time the legs just before and after the judged transfer can lie, as the ordinary search's first slices show. The
 * search for a strong ring need not find that out again. Void legs only bring them nearer. For any thread.
 */
final class NearestLegs {
    private static final int TIME = 2;
    private static final long NEVER = -Heading.DAWN;

    // In trail time.
    private volatile long ahead = Heading.DAWN;
    private volatile long behind = Heading.DAWN;

    /** For the first slice of a trail of no legs, before the seam. */
    void onFirstSlice(Heading heading, Edges.Slice slice) {
        long nearest = slice.remaining() == 0 ? NEVER : heading.time(slice.cut().time());
        for (int at = 0; at < slice.edges().length; at += STRIDE) {
            nearest = Math.min(nearest, heading.time(slice.edges()[at + TIME]));
        }
        if (heading == Heading.FORWARD) {
            ahead = nearest;
        } else {
            behind = nearest;
        }
    }

    /** Past the seam, money runs on to the judged transfer through its neighbour. So no leg lies after this trail time. */
    long lastPastSeam(Heading heading) {
        return -(heading == Heading.FORWARD ? behind : ahead);
    }
}
