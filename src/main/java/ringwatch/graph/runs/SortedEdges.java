package ringwatch.graph.runs;

/** Numbered edges that never change. Those of one list stand together, in the order of their {@link SortKey}. */
abstract sealed class SortedEdges permits Run, Block {
    /** Each group of this many edges has its lowest and highest amount noted, so that a slice can step over it. */
    static final int ZONE_EDGES = 64;

    abstract long other(int index);

    abstract long amount(int index);

    abstract long time(int index);

    /** That of a void edge lies above every position. */
    abstract long ref(int index);

    abstract long sortKey(int index);

    /** The sort key of a zone's first edge. A run keeps these together, so that a long search touches few pages. */
    abstract long firstKeyOf(int zone);

    abstract long minTime();

    abstract long maxTime();

    /** False only if no edge in the zone of this one has an amount in the range. */
    abstract boolean zoneOverlaps(int index, long minAmount, long maxAmount);

    /** The first index in part of one list whose sort key is at least {@code key}, or else {@code to}. */
    final int seek(int from, int to, long key) {
        if (from == to || sortKey(from) >= key) {
            return from;
        } else if (sortKey(to - 1) < key) {
            return to;
        }
        int below = from;
        int atOrAbove = to;
        while (atOrAbove - below > 2 * ZONE_EDGES) {
            int zone = ((below + atOrAbove) >>> 1) / ZONE_EDGES;
            if (firstKeyOf(zone) < key) {
                below = zone * ZONE_EDGES;
            } else {
                atOrAbove = zone * ZONE_EDGES;
            }
        }
        while (atOrAbove - below > 1) {
            int middle = (below + atOrAbove) >>> 1;
            if (sortKey(middle) < key) {
                below = middle;
            } else {
                atOrAbove = middle;
            }
        }
        return atOrAbove;
    }
}
