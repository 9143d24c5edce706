package ringwatch.check.trail;

import static ringwatch.graph.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import ringwatch.graph.Edges;
import ringwatch.graph.Ref;

/**
 * A hub's payments up to some time, without those that no leg follows. Immutable.
 *
 * @param kept in order of time, four longs each as in a slice
 */
record ThinnedList(long throughMicros, long[] kept) {
    static final ThinnedList EMPTY = new ThinnedList(-1, new long[0]);
    private static final int TIME = 2;

    int size() {
        return kept.length / STRIDE;
    }

    ThinnedList with(List<long[]> edges, long newThroughMicros) {
        var merged = new LongArrayList(kept.length + edges.size() * STRIDE);
        int at = 0;
        for (long[] edge : edges.stream()
                .sorted(Comparator.comparingLong(one -> one[TIME]))
                .toList()) {
            int next = firstFrom(edge[TIME]);
            merged.addElements(merged.size(), kept, at, next - at);
            merged.addElements(merged.size(), edge);
            at = next;
        }
        merged.addElements(merged.size(), kept, at, kept.length - at);
        return new ThinnedList(newThroughMicros, merged.elements());
    }

    /** As {@link Edges#slice}, for a band that starts in this list. What lies after it is read from the store. */
    Edges.Slice slice(Edges.Band band, int limit, long position, Edges store) {
        var found = new LongArrayList();
        int end = firstFrom(band.maxTime() + 1);
        long cutTime = band.maxTime();
        long beyond = 0;
        for (int at = firstFrom(band.minTime()); at < end; at += STRIDE) {
            long amount = kept[at + 1];
            if (amount < band.minAmount() || amount > band.maxAmount() || Ref.position(kept[at + 3]) > position) {
                continue;
            } else if (kept[at + TIME] > cutTime) {
                beyond++;
                continue;
            }
            found.addElements(found.size(), kept, at, STRIDE);
            cutTime = found.size() >= limit * STRIDE ? kept[at + TIME] : cutTime;
        }
        if (beyond > 0 || band.maxTime() <= throughMicros) {
            return new Edges.Slice(found.toLongArray(), cutTime, beyond);
        }
        var later =
                Heading.FORWARD.band(band.account(), band.minAmount(), band.maxAmount(), throughMicros, band.maxTime());
        var rest = store.slice(later, Math.max(1, limit - found.size() / STRIDE), position);
        found.addElements(found.size(), rest.edges());
        return new Edges.Slice(found.toLongArray(), rest.cutTime(), rest.remaining());
    }

    /** Where the first edge at or after a time starts. */
    private int firstFrom(long timeMicros) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (kept[middle * STRIDE + TIME] < timeMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low * STRIDE;
    }
}
