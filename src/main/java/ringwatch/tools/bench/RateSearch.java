package ringwatch.tools.bench;

import java.util.function.LongPredicate;

/** Finds the highest rate that passes: doubles until one misses, then halves the gap to within a tenth. */
final class RateSearch {
    private static final double CLOSE_ENOUGH = 1.1;
    private static final long LOWEST_RATE = 10;

    private RateSearch() {}

    /** Zero if none passes. */
    static long highest(long firstRate, LongPredicate passes) {
        long passed = 0;
        long missed = Long.MAX_VALUE;
        long rate = firstRate;
        do {
            if (passes.test(rate)) {
                passed = rate;
            } else {
                missed = rate;
            }
            rate = missed == Long.MAX_VALUE ? passed * 2 : (passed + missed) / 2;
        } while (missed > passed * CLOSE_ENOUGH && rate >= LOWEST_RATE && rate != passed);
        return passed;
    }
}
