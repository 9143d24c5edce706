package ringwatch.tools.backtest;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * So many positions of a range: one from each of that many equal stretches. The place in a stretch is random, so that no
 * rhythm in the traffic can bias the sample, but the same each time, so that two runs judge the same transfers.
 */
record Selection(long from, long to, long size) {
    Selection {
        size = Math.min(size, to - from + 1);
    }

    boolean isWhole() {
        return size == to - from + 1;
    }

    /** They rise. */
    LongStream positions() {
        return LongStream.range(0, size).map(stretch -> {
            long start = startOf(stretch);
            return new SplittableRandom(start).nextLong(start, startOf(stretch + 1));
        });
    }

    private long startOf(long stretch) {
        return from
                + BigInteger.valueOf(stretch)
                        .multiply(BigInteger.valueOf(to - from + 1))
                        .divide(BigInteger.valueOf(size))
                        .longValueExact();
    }
}
