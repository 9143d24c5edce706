package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Comparator;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * A hub's payments up to some time, without those that no leg follows. Immutable.
 *
 * @param kept in order of time and ref. Each has four longs as in a slice, and then the time before which no leg follows it
 */
record ThinnedList(long throughMicros, long[] kept) {
    static final ThinnedList EMPTY = new ThinnedList(-1, new long[0]);

    private static final int AMOUNT = 1;
    private static final int TIME = 2;
    private static final int REF = 3;
    private static final int FOLLOWED_FROM = 4;
    private static final int FIELDS = 5;

    /** Once so many are known to lie beyond a cut, the rest are counted by looking at one payment in {@link #SAMPLED}. */
    private static final int COUNTED = 128;

    private static final int SAMPLED = 16;

    int size() {
        return kept.length / FIELDS;
    }

    /** Each payment is added, or takes the place of the one with its ref. */
    ThinnedList with(Collection<long[]> payments, long newThroughMicros) {
        var merged = new LongArrayList(kept.length + payments.size() * FIELDS);
        int at = 0;
        for (long[] payment : payments.stream()
                .sorted(Comparator.<long[]>comparingLong(one -> one[TIME]).thenComparingLong(one -> one[REF]))
                .toList()) {
            int next = firstFrom(payment[TIME], payment[REF]);
            merged.addElements(merged.size(), kept, at, next - at);
            merged.addElements(merged.size(), payment);
            at = next < kept.length && kept[next + REF] == payment[REF] ? next + FIELDS : next;
        }
        merged.addElements(merged.size(), kept, at, kept.length - at);
        return new ThinnedList(
                newThroughMicros, merged.size() == merged.elements().length ? merged.elements() : merged.toLongArray());
    }

    /** As {@link Edges#slice}, for a band that starts in this list. What lies after it is read from the store. */
    Edges.Slice slice(Wanted wanted, long position, Edges store) {
        var band = wanted.band();
        var found = new LongArrayList();
        int end = firstFrom(band.maxTime() + 1, 0);
        long cutTime = band.maxTime();
        long beyond = 0;
        for (int at = firstFrom(band.minTime(), 0), step = 1; at < end; at += step * FIELDS) {
            if (!isWanted(at, wanted, position)) {
                continue;
            } else if (kept[at + TIME] > cutTime) {
                beyond += step;
                step = beyond < COUNTED ? 1 : SAMPLED;
                continue;
            }
            found.addElements(found.size(), kept, at, STRIDE);
            cutTime = found.size() >= wanted.limit() * STRIDE ? kept[at + TIME] : cutTime;
        }
        if (beyond > 0 || band.maxTime() <= throughMicros) {
            return new Edges.Slice(found.toLongArray(), cutTime, beyond);
        }
        var later =
                Heading.FORWARD.band(band.account(), band.minAmount(), band.maxAmount(), throughMicros, band.maxTime());
        var rest = store.slice(later, Math.max(1, wanted.limit() - found.size() / STRIDE), position);
        found.addElements(found.size(), rest.edges());
        return new Edges.Slice(found.toLongArray(), rest.cutTime(), rest.remaining());
    }

    private boolean isWanted(int at, Wanted wanted, long position) {
        return kept[at + FOLLOWED_FROM] <= wanted.followedBy()
                && kept[at + AMOUNT] >= wanted.band().minAmount()
                && kept[at + AMOUNT] <= wanted.band().maxAmount()
                && Ref.position(kept[at + REF]) <= position;
    }

    /** Where the first payment starts that is after a time, or at it with at least this ref. */
    private int firstFrom(long timeMicros, long ref) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long time = kept[middle * FIELDS + TIME];
            if (time < timeMicros || (time == timeMicros && kept[middle * FIELDS + REF] < ref)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low * FIELDS;
    }
}
