package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * A hub's payments up to some place, without those that no leg follows. Immutable. Many a notice adds a payment or two, so they
 * lie in pages, and a new list shares the unchanged ones with the old.
 *
 * @param pages in order of time and ref, and none empty. A payment has four longs as in a slice, and then the time before which no
 *     leg follows it
 */
record ThinnedList(Edges.Cut through, List<long[]> pages, int size) {
    static final ThinnedList EMPTY = new ThinnedList(Edges.Cut.past(-1), List.of(), 0);

    private static final int AMOUNT = 1;
    private static final int TIME = 2;
    private static final int REF = 3;
    private static final int FOLLOWED_FROM = 4;
    private static final int FIELDS = 5;

    /** A page is split when it has twice as many payments. */
    private static final int PAGE_PAYMENTS = 64;

    /** Once so many are known to lie beyond a cut, the rest are counted by looking at one payment in {@link #SAMPLED}. */
    private static final int COUNTED = 128;

    private static final int SAMPLED = 16;

    /** Each payment is added, or takes the place of the one with its ref. */
    ThinnedList with(Collection<long[]> payments, Edges.Cut newThrough) {
        var sorted = payments.stream()
                .sorted(Comparator.<long[]>comparingLong(one -> one[TIME]).thenComparingLong(one -> one[REF]))
                .toList();
        var merged = new ArrayList<long[]>(pages.size() + 1);
        int newSize = size;
        int passed = 0;
        for (int first = 0, end; first < sorted.size(); first = end) {
            int number = pageOf(sorted.get(first));
            end = count(sorted.size(), i -> pageOf(sorted.get(i)) <= number);
            for (; passed < number; passed++) {
                merged.add(pages.get(passed));
            }
            long[] before = pages.isEmpty() ? new long[0] : pages.get(passed++);
            long[] after = merge(before, sorted.subList(first, end));
            newSize += (after.length - before.length) / FIELDS;
            split(after, merged);
        }
        for (; passed < pages.size(); passed++) {
            merged.add(pages.get(passed));
        }
        return new ThinnedList(newThrough, merged, newSize);
    }

    /** Whether a place among the hub's payments lies in what was scanned. */
    boolean reaches(long timeMicros, long ref) {
        return through.isPast(Direction.OUT, timeMicros, ref);
    }

    /** As {@link Edges#slice}, for a band that starts in this list. What lies after it is read from the store. */
    Edges.Slice slice(Wanted wanted, long position, Edges store) {
        var band = wanted.band();
        var found = new LongArrayList();
        var cut = Edges.Cut.past(band.maxTime());
        long beyond = 0;
        int number = pageOf(band.minTime(), band.pastRef() + 1);
        int at = pages.isEmpty() ? 0 : firstFrom(pages.get(number), band.minTime(), band.pastRef() + 1);
        for (int step = 1; number < pages.size() && pages.get(number)[TIME] <= band.maxTime(); number++) {
            long[] page = pages.get(number);
            for (; at < page.length && page[at + TIME] <= band.maxTime(); at += step * FIELDS) {
                if (!isWanted(page, at, wanted, position)) {
                    continue;
                } else if (found.size() == wanted.limit() * STRIDE) {
                    beyond += step;
                    step = beyond < COUNTED ? 1 : SAMPLED;
                    continue;
                }
                found.addElements(found.size(), page, at, STRIDE);
                cut = found.size() == wanted.limit() * STRIDE ? new Edges.Cut(page[at + TIME], page[at + REF]) : cut;
            }
            at = Math.max(0, at - page.length);
        }
        if (beyond > 0 || reaches(band.maxTime(), Long.MAX_VALUE)) {
            return new Edges.Slice(found.toLongArray(), cut, beyond);
        }
        var rest = store.slice(band.beyond(through), Math.max(1, wanted.limit() - found.size() / STRIDE), position);
        found.addElements(found.size(), rest.edges());
        return new Edges.Slice(found.toLongArray(), rest.cut(), rest.remaining());
    }

    private static boolean isWanted(long[] page, int at, Wanted wanted, long position) {
        return page[at + FOLLOWED_FROM] <= wanted.followedBy()
                && page[at + AMOUNT] >= wanted.band().minAmount()
                && page[at + AMOUNT] <= wanted.band().maxAmount()
                && page[at + REF] >= wanted.band().minRef()
                && Ref.position(page[at + REF]) <= position;
    }

    private static long[] merge(long[] page, List<long[]> sorted) {
        var merged = new LongArrayList(page.length + sorted.size() * FIELDS);
        int at = 0;
        for (long[] payment : sorted) {
            int next = firstFrom(page, payment[TIME], payment[REF]);
            merged.addElements(merged.size(), page, at, next - at);
            merged.addElements(merged.size(), payment);
            at = next < page.length && page[next + REF] == payment[REF] ? next + FIELDS : next;
        }
        merged.addElements(merged.size(), page, at, page.length - at);
        return merged.size() == merged.elements().length ? merged.elements() : merged.toLongArray();
    }

    private static void split(long[] page, List<long[]> pages) {
        int step = PAGE_PAYMENTS * FIELDS;
        int at = 0;
        for (; page.length - at >= 2 * step; at += step) {
            pages.add(Arrays.copyOfRange(page, at, at + step));
        }
        pages.add(at == 0 ? page : Arrays.copyOfRange(page, at, page.length));
    }

    private int pageOf(long[] payment) {
        return pageOf(payment[TIME], payment[REF]);
    }

    /** The last page that starts at or before a time and ref, or else the first. */
    private int pageOf(long timeMicros, long ref) {
        return Math.max(0, count(pages.size(), i -> isBefore(pages.get(i), 0, timeMicros, ref + 1)) - 1);
    }

    /** Where the first payment starts that is after a time, or at it with at least this ref. */
    private static int firstFrom(long[] page, long timeMicros, long ref) {
        return FIELDS * count(page.length / FIELDS, i -> isBefore(page, i * FIELDS, timeMicros, ref));
    }

    private static boolean isBefore(long[] page, int at, long timeMicros, long ref) {
        return page[at + TIME] < timeMicros || (page[at + TIME] == timeMicros && page[at + REF] < ref);
    }

    /** How many numbers below {@code end} pass a test. Those that do must come first. */
    private static int count(int end, IntPredicate test) {
        int low = 0;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
