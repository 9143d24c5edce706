package ringwatch.store.edges;

import it.unimi.dsi.fastutil.HashCommon;
import ringwatch.store.Direction;

/** A Bloom filter of a run's lists. All the bits of a list lie in one word, so that asking costs one load. */
record ListFilter(long offset, int words) {
    private static final int LISTS_PER_WORD = 5;

    static long[] wordsFor(int lists) {
        return new long[lists / LISTS_PER_WORD + 1];
    }

    static void add(long[] words, long account, Direction direction) {
        long hash = hash(account, direction);
        words[wordOf(hash, words.length)] |= bitsOf(hash);
    }

    /** Wrongly true for about one list in a hundred. */
    boolean mayHold(CheckedBytes bytes, long account, Direction direction) {
        return (~bytes.word(offsetOf(account, direction)) & bitsOf(hash(account, direction))) == 0;
    }

    long offsetOf(long account, Direction direction) {
        return offset + (long) wordOf(hash(account, direction), words) * Long.BYTES;
    }

    private static long hash(long account, Direction direction) {
        return HashCommon.murmurHash3(account + direction.ordinal());
    }

    private static int wordOf(long hash, int words) {
        return (int) Math.unsignedMultiplyHigh(hash, words);
    }

    /** A shift takes only the low six bits of its count. */
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
