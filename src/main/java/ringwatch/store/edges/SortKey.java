package ringwatch.store.edges;

import ringwatch.store.Edges.Band;

/** The order within a list, as one number: amount bucket, then time. Equal keys are ordered by position. */
final class SortKey {
    /** Enough for microseconds until the year 2255. */
    private static final int TIME_BITS = 53;

    static final long MAX_TIME = (1L << TIME_BITS) - 1;

    /** Eight buckets for each doubling, so that the amounts that can follow a leg span three or four. */
    private static final int STEP_BITS = 3;

    private SortKey() {}

    /** Never falls as the amount rises, and stays below 512. */
    static int bucket(long amount) {
        int shift = bitsBelowBucket(amount);
        return (shift << STEP_BITS) + (int) (amount >>> shift);
    }

    /** So many of an amount's next bits. Within a bucket it never falls as the amount rises. */
    static int partOfBucket(long amount, int bits) {
        return (int) (amount >>> Math.max(0, bitsBelowBucket(amount) - bits)) & ((1 << bits) - 1);
    }

    private static int bitsBelowBucket(long amount) {
        return Math.max(0, Long.SIZE - 1 - STEP_BITS - Long.numberOfLeadingZeros(amount));
    }

    /** One past {@link #MAX_TIME} gives the first key of the next bucket. */
    static long of(int bucket, long time) {
        return ((long) bucket << TIME_BITS) + time;
    }

    static int firstBucket(Band band) {
        return bucket(Math.max(0, band.minAmount()));
    }

    static int lastBucket(Band band) {
        return bucket(Math.max(0, band.maxAmount()));
    }

    /** Where a band's time starts in a bucket, or else just after its end. */
    static long timeOf(Band band, boolean start) {
        return start ? Math.clamp(band.minTime(), 0, MAX_TIME + 1) : Math.clamp(band.maxTime(), -1, MAX_TIME) + 1;
    }

    static long firstKey(Band band, int bucket) {
        return of(bucket, timeOf(band, true));
    }

    static long endKey(Band band, int bucket) {
        return of(bucket, timeOf(band, false));
    }

    static long ofEdge(long amount, long time) {
        return of(bucket(amount), time);
    }

    static int bucketOf(long key) {
        return (int) (key >>> TIME_BITS);
    }

    static long timeOf(long key) {
        return key & MAX_TIME;
    }
}
