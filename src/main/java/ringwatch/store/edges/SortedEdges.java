package ringwatch.store.edges;

import java.util.Arrays;
import ringwatch.store.Edges.Band;

/** Numbered edges that never change. Those of one list stand together, in the order of their {@link SortKey}. */
abstract sealed class SortedEdges permits Run, ColdPart, EdgeBlock, SortedPile {
    /** Each group of this many edges has its lowest and highest amount noted, so that a slice can step over it. */
    static final int ZONE_EDGES = 64;

    /** Up to this size, reading a whole part is cheaper than searching it. */
    static final int SHORT_EDGES = 12;

    /** A search in a zone first looks at the last of each so many edges. */
    private static final int SAMPLED = 8;

    /** A processor has about so many cache misses under way at once. */
    private static final int SEARCHES_AT_ONCE = 8;

    /** A search reads about so many edges, and with no more than that for each key a walk reads fewer. */
    private static final int READS_OF_A_SEARCH = 8;

    abstract long other(int index);

    abstract long amount(int index);

    abstract long time(int index);

    /** That of a void edge lies above every position. */
    abstract long ref(int index);

    /** A void edge keeps its place among the others. */
    final long refInOrder(int index) {
        return ref(index) & Shard.MAX_REF;
    }

    abstract long sortKey(int index);

    int bucket(int index) {
        return SortKey.bucketOf(sortKey(index));
    }

    /** The sort key of a zone's first edge. A run keeps these together, so that a long search touches few pages. */
    abstract long firstKeyOf(int zone);

    abstract long minTime();

    abstract long maxTime();

    /** False only if no edge in the zone of this one has an amount in the range. */
    abstract boolean zoneOverlaps(int index, long minAmount, long maxAmount);

    /** For an edge by which a read enters its zone: how many edges from it on, in a direction, surely lie outside a band. */
    final int missesFrom(int index, int step, Band band) {
        if (!zoneOverlaps(index, band.minAmount(), band.maxAmount())) {
            return ZONE_EDGES;
        }
        return band.forgottenThrough() == 0 ? 0 : ZONE_EDGES * zonesBelow(band.minRef(), index / ZONE_EDGES, step);
    }

    /** As {@link ZoneAges#zonesBelow}. */
    int zonesBelow(long ref, int first, int step) {
        return 0;
    }

    /** Whether a slice counts all that it leaves of a part as remaining, since finding the band's far end might need the disk. */
    boolean isCountedWhole() {
        return false;
    }

    /** The first index in part of one list whose sort key is at least {@code key}, or else {@code to}. */
    int seek(int from, int to, long key) {
        int zoneStart = zoneStart(from, to, key);
        int zoneEnd = zoneEnd(zoneStart, to);
        int samplesBelow = countBelow(firstSample(zoneStart), zoneEnd, SAMPLED, key);
        int start = Math.max(zoneStart, (zoneStart / SAMPLED + samplesBelow) * SAMPLED);
        return start + countBelow(start, Math.min(zoneEnd, firstSample(start)), 1, key);
    }

    /** How many keys are best given to {@link #seekEach}. */
    int searchesAtOnce() {
        return SEARCHES_AT_ONCE;
    }

    /**
     * As {@link #seek} for a key and the same time in the next few buckets. The binary searches take each step together, and no branch
     * depends on an edge, so that their cache misses overlap.
     */
    final void seekEach(int from, int to, long firstKey, int[] places, int count) {
        if (count == 1) {
            places[0] = seek(from, to, firstKey);
        } else if (to - from <= READS_OF_A_SEARCH * count) {
            for (int i = 0, index = from; i < count; places[i++] = index) {
                while (index < to && sortKey(index) < SortKey.of(i, firstKey)) {
                    index++;
                }
            }
        } else {
            zoneStarts(from, to, firstKey, places, count);
            // The last step is taken twice, since the place may lie just past the zone.
            for (int steps = Math.min(ZONE_EDGES, Integer.highestOneBit(to - from) << 1); steps > 0; steps >>>= 1) {
                int step = Math.max(1, steps >>> 1);
                for (int i = 0; i < count; i++) {
                    int next = Math.min(to, places[i] + step);
                    places[i] += (next - places[i]) & ifBelow(sortKey(next - 1), SortKey.of(i, firstKey));
                }
            }
        }
    }

    /** As {@link #zoneStart} for the keys of {@link #seekEach}. */
    private void zoneStarts(int from, int to, long firstKey, int[] starts, int count) {
        Arrays.fill(starts, 0, count, from / ZONE_EDGES);
        for (int zones = Math.ceilDiv(to, ZONE_EDGES) - from / ZONE_EDGES; zones > 1; zones -= zones >>> 1) {
            int half = zones >>> 1;
            for (int i = 0; i < count; i++) {
                starts[i] += half & ifBelow(firstKeyOf(starts[i] + half), SortKey.of(i, firstKey));
            }
        }
        for (int i = 0; i < count; i++) {
            starts[i] = Math.max(from, starts[i] * ZONE_EDGES);
        }
    }

    /** All bits if the one key is below the other, and else none. */
    private static int ifBelow(long key, long other) {
        return (int) ((key - other) >> (Long.SIZE - 1));
    }

    /** The start of the last zone in the part whose first key is below this one, or else the part's own start. */
    final int zoneStart(int from, int to, long key) {
        int below = from / ZONE_EDGES;
        for (int atOrAbove = Math.ceilDiv(to, ZONE_EDGES); atOrAbove - below > 1; ) {
            int zone = (below + atOrAbove) >>> 1;
            if (firstKeyOf(zone) < key) {
                below = zone;
            } else {
                atOrAbove = zone;
            }
        }
        return Math.max(from, below * ZONE_EDGES);
    }

    /** No branch depends on an edge, so the cache misses overlap, which those of a binary search cannot. */
    private int countBelow(int from, int to, int step, long key) {
        int count = 0;
        for (int index = from; index < to; index += step) {
            count -= ifBelow(sortKey(index), key);
        }
        return count;
    }

    static int zoneEnd(int index, int to) {
        return Math.min(to, (index | (ZONE_EDGES - 1)) + 1);
    }

    private static int firstSample(int from) {
        return from | (SAMPLED - 1);
    }
}
