package ringwatch.base.model;

import java.util.stream.LongStream;

/**
 * How long after it was saved a transfer stays in the graph, and how long its id, its row and its alerts are kept. Time
 * counts only while the cluster runs.
 *
 * @param wantedEdgesMicros as the operator gave it, so that it holds again once the records are kept for long enough
 * @param shortestEdgesMicros a cluster that is nearly full forgets edges down to this age, and so refuses later or never. It is 0 for off
 *     by default, since a ring with a forgotten leg raises no alert. Set it where refusing payments is worse than that. See
 *     {@code journal/a-full-cluster.md}
 * @param historyByTime whether imported transfers leave the graph by their own times, and so not all at once. It is off by default, since
 *     it trusts those times and the wall clock with what cannot be undone. Set it for history that was imported in order of time. See
 *     {@code journal/aging-history.md}
 */
public record Retention(
        long wantedEdgesMicros,
        long recordsMicros,
        @Since(4) long shortestEdgesMicros,
        @Since(4) boolean historyByTime) {
    public static final long FOREVER = Long.MAX_VALUE;
    public static final Retention KEEP_ALL = new Retention(FOREVER, FOREVER);

    public Retention {
        if (wantedEdgesMicros <= 0 || recordsMicros <= 0 || shortestEdgesMicros < 0) {
            throw new IllegalArgumentException("A retention is a positive time");
        }
    }

    public Retention(long wantedEdgesMicros, long recordsMicros) {
        this(wantedEdgesMicros, recordsMicros, 0, false);
    }

    public boolean forgetsEarly() {
        return shortestEdgesMicros > 0;
    }

    public Retention withShortestEdges(long micros) {
        return new Retention(wantedEdgesMicros, recordsMicros, micros, historyByTime);
    }

    public Retention withHistoryByTime(boolean byTime) {
        return new Retention(wantedEdgesMicros, recordsMicros, shortestEdgesMicros, byTime);
    }

    /** What tells it from another. Without the settings of format 4, that is what earlier formats compared. */
    public LongStream values() {
        return LongStream.of(wantedEdgesMicros, recordsMicros, shortestEdgesMicros, historyByTime ? -1 : 0)
                .filter(micros -> micros != 0);
    }

    /** Whether it keeps anything for less time, now or once the records are kept for longer. */
    public boolean isShorterThan(Retention other) {
        return wantedEdgesMicros < other.wantedEdgesMicros
                || recordsMicros < other.recordsMicros
                || (forgetsEarly() && (!other.forgetsEarly() || shortestEdgesMicros < other.shortestEdgesMicros))
                || (historyByTime && !other.historyByTime);
    }

    /** An edge cannot outlast its transfer's record. */
    public long edgesMicros() {
        return Math.min(wantedEdgesMicros, recordsMicros);
    }
}
