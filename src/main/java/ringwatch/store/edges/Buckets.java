package ringwatch.store.edges;

import ringwatch.store.Edges.Band;

/**
 * Steps through the amount buckets of a band in one part of a list, and finds in each the place of one time. It may pass over those that
 * are empty. One search of a long part waits for about ten cache misses in a row, so it makes several side by side.
 */
final class Buckets {
    private final SortedEdges edges;
    private final int to;
    private final long time;
    private final int last;
    private final int[] places;

    /** The bucket of the first place. */
    private int first;

    private int count;
    private int current = -1;
    private int previousPlace;

    /** It finds the place before the band's earliest edge of each bucket, or else the one after its latest. */
    Buckets(SortedEdges edges, int from, int to, Band band, boolean isBeforeEarliest) {
        this.edges = edges;
        this.to = to;
        time = SortKey.timeOf(band, isBeforeEarliest);
        first = SortKey.firstBucket(band);
        last = SortKey.lastBucket(band);
        places = new int[Math.clamp(last - first + 1L, 1, edges.searchesAtOnce())];
        previousPlace = from;
    }

    /** Moves to the next bucket, and returns whether there is one. */
    boolean advance() {
        if (current >= 0) {
            previousPlace = places[current];
            if (previousPlace == to) {
                return false;
            }
        }
        if (++current < count) {
            return true;
        }
        first = count == 0 ? first : Math.max(first + count, edges.bucket(previousPlace));
        count = Math.min(places.length, last - first + 1);
        current = 0;
        if (count > 0) {
            edges.seekEach(previousPlace, to, SortKey.of(first, time), places, count);
        }
        return count > 0;
    }

    int bucket() {
        return first + current;
    }

    int place() {
        return places[current];
    }

    /** No edge of this bucket lies before it. */
    int start() {
        return previousPlace;
    }
}
