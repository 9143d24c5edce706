package ringwatch.base.model;

/**
 * How long after it was saved a transfer stays in the graph, and how long its id, its row and its alerts are kept. Time
 * counts only while the cluster runs.
 */
public record Retention(long edgesMicros, long recordsMicros) {
    public static final long FOREVER = Long.MAX_VALUE;
    public static final Retention KEEP_ALL = new Retention(FOREVER, FOREVER);

    public Retention {
        if (edgesMicros <= 0 || edgesMicros > recordsMicros) {
            throw new IllegalArgumentException("An edge cannot outlast its transfer's record");
        }
    }
}
