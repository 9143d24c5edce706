package ringwatch.base.model;

/**
 * How long after it was saved a transfer stays in the graph, and how long its id, its row and its alerts are kept. Time
 * counts only while the cluster runs.
 *
 * @param wantedEdgesMicros as the operator gave it, so that it holds again once the records are kept for long enough
 */
public record Retention(long wantedEdgesMicros, long recordsMicros) {
    public static final long FOREVER = Long.MAX_VALUE;
    public static final Retention KEEP_ALL = new Retention(FOREVER, FOREVER);

    public Retention {
        if (wantedEdgesMicros <= 0 || recordsMicros <= 0) {
            throw new IllegalArgumentException("A retention is a positive time");
        }
    }

    /** Whether it keeps anything for less time, now or once the records are kept for longer. */
    public boolean isShorterThan(Retention other) {
        return wantedEdgesMicros < other.wantedEdgesMicros || recordsMicros < other.recordsMicros;
    }

    /** An edge cannot outlast its transfer's record. */
    public long edgesMicros() {
        return Math.min(wantedEdgesMicros, recordsMicros);
    }
}
