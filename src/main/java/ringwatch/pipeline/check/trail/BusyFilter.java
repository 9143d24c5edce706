package ringwatch.pipeline.check.trail;

import org.jspecify.annotations.Nullable;

/**
 * A rough set of keys in one megabyte, which is far quicker to ask than a map. It may say yes wrongly. Any thread writes
 * to it without a lock, so it may also lose a mark.
 */
final class BusyFilter {
    private static final int WORDS = 1 << 17;

    /** With this many, it says yes wrongly about one time in eight. */
    private static final int CROWD = 12 * WORDS;

    private volatile long @Nullable [] bits;
    private int count;

    boolean has(long key) {
        var words = bits;
        return words != null && (~words[word(key)] & bitsOf(key)) == 0;
    }

    void add(long key) {
        if (!has(key)) {
            var words = bits;
            words = words == null ? new long[WORDS] : words;
            words[word(key)] |= bitsOf(key);
            count++;
            bits = words;
        }
    }

    /** Returns whether it did. */
    boolean clearIfCrowded() {
        boolean crowded = count > CROWD;
        if (crowded) {
            count = 0;
            bits = null;
        }
        return crowded;
    }

    private static int word(long key) {
        return (int) (key >>> Integer.SIZE) & (WORDS - 1);
    }

    /** A shift takes only the low six bits of its count. */
    private static long bitsOf(long key) {
        return 1L << key | 1L << (key >>> 6);
    }
}
