package ringwatch.store.edges;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import ringwatch.store.Edges.Band;

/**
 * Two bytes for each entry of a run: its amount's bucket, the <i>period</i> of its time, and which part of the bucket the amount is in.
 * Periods hold about equal shares of the run, so a stray date spoils none. In a list, buckets and periods together never fall.
 * It can prove that an entry lies outside a band, and never that it lies inside.
 */
final class Summary {
    static final int ENTRY_BYTES = Character.BYTES;

    private static final int PERIOD_BITS = 5;
    private static final int PART_BITS = 2;
    private static final int PERIODS = 1 << PERIOD_BITS;
    private static final int PART_MASK = (1 << PART_BITS) - 1;

    /** A band, widened to what the summary can tell apart. */
    record Sieve(int minAmount, int maxAmount, int firstPeriod, int lastPeriod) {}

    private final MemorySegment codes;

    /** When each period begins. The first is not used. */
    private final long[] starts = new long[PERIODS];

    /** The times are a sample of the run's, which it sorts. */
    Summary(MemorySegment codes, long[] times) {
        this.codes = codes;
        Arrays.sort(times);
        Arrays.setAll(starts, period -> times[(int) ((long) period * times.length / PERIODS)]);
    }

    void put(int index, long amount, long time) {
        int rough = rough(amount);
        codes.setAtIndex(JAVA_CHAR_UNALIGNED, index, (char)
                (firstCode(rough >>> PART_BITS, period(time)) | (rough & PART_MASK)));
    }

    Sieve sieve(Band band) {
        return new Sieve(
                rough(Math.max(0, band.minAmount())),
                rough(Math.max(0, band.maxAmount())),
                period(band.minTime()),
                period(band.maxTime()));
    }

    boolean passes(Sieve sieve, int index) {
        int code = code(index);
        int amount = (code >>> PERIOD_BITS & ~PART_MASK) | (code & PART_MASK);
        int period = code >>> PART_BITS & (PERIODS - 1);
        return amount >= sieve.minAmount
                && amount <= sieve.maxAmount
                && period >= sieve.firstPeriod
                && period <= sieve.lastPeriod;
    }

    int bucket(int index) {
        return code(index) >>> (PERIOD_BITS + PART_BITS);
    }

    /** The first entry in part of one list that is not before this bucket and period, or else {@code to}. The period may be one past the last. */
    int seek(int from, int to, int bucket, int period) {
        int wanted = firstCode(bucket, period);
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if (code(middle) < wanted) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Never falls as the time rises. */
    int period(long time) {
        int period = 0;
        for (int step = PERIODS / 2; step > 0; step /= 2) {
            period += starts[period + step] <= time ? step : 0;
        }
        return period;
    }

    private int code(int index) {
        return codes.getAtIndex(JAVA_CHAR_UNALIGNED, index);
    }

    private static int firstCode(int bucket, int period) {
        return ((bucket << PERIOD_BITS) + period) << PART_BITS;
    }

    private static int rough(long amount) {
        return SortKey.bucket(amount) << PART_BITS | SortKey.partOfBucket(amount, PART_BITS);
    }
}
