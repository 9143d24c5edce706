package ringwatch.pipeline.check.trail;

import ringwatch.cluster.reads.Question.Lane;
import ringwatch.store.Edges;

/** Bounds the time that one answer takes: once it has many edges, its other probes get short slices. */
final class AnswerRoom {
    /** For searches with a deadline. */
    private static final int QUICK_EDGES = 16_384;

    private static final int SLOW_EDGES = 4096;

    private long edges;

    AnswerRoom(Lane lane) {
        edges = lane == Lane.QUICK ? QUICK_EDGES : SLOW_EDGES;
    }

    int limit(int wanted) {
        return edges > 0 ? wanted : Math.min(wanted, Probe.FIRST_LIMIT);
    }

    Edges.Slice take(Edges.Slice slice) {
        edges -= slice.edges().length / Edges.Slice.STRIDE;
        return slice;
    }
}
