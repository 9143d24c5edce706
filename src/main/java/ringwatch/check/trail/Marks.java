package ringwatch.check.trail;

import org.jspecify.annotations.Nullable;

/**
 * A rough set of keys in one megabyte, which is far quicker to ask than a map. It may say yes wrongly. Any thread writes
 * to it without a lock, so it may also lose a mark.
 */
final class Marks {
    private static final int WORDS = 1 << 17;

    private volatile long @Nullable [] bits;

    boolean has(long key) {
        var words = bits;
        return words != null && (words[word(key)] & 1L << key) != 0;
    }

    /** Returns whether the mark is new. */
    boolean add(long key) {
        if (has(key)) {
            return false;
        }
        var words = bits;
        words = words == null ? new long[WORDS] : words;
        words[word(key)] |= 1L << key;
        bits = words;
        return true;
    }

    private static int word(long key) {
        return (int) (key >>> Integer.SIZE) & (WORDS - 1);
    }
}
