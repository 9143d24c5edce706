package ringwatch.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A Bloom filter of the keys at the far ends of a hub's edges. At three bytes an edge, it lets about one wrong key
 * in 30,000 through. Pages from different scans fit together, if each has all the keys needed.
 */
final class Sketch {
    private static final int BYTES_FOR_AN_EDGE = 3;
    private static final int WORDS_FOR_A_KEY = 3;
    private static final int BITS_IN_A_WORD = 5;
    private static final int BIT_NUMBER_WIDTH = 6;
    private static final int SIZE_BITS = 3;

    private final long[] words;

    Sketch(int words) {
        this.words = new long[words];
    }

    /** Rounded up to a few bits, so that nodes that see slightly different degrees ask for the same sketch. */
    static int wordsFor(long edges) {
        long words = 1 + edges * BYTES_FOR_AN_EDGE / Long.BYTES;
        long step = Math.max(1, Long.highestOneBit(words) >> SIZE_BITS);
        return Math.toIntExact(Math.ceilDiv(words, step) * step);
    }

    int words() {
        return words.length;
    }

    int pages(Limits limits) {
        return Math.ceilDiv(words.length, pageWords(limits));
    }

    long[] page(int page, Limits limits) {
        int from = page * pageWords(limits);
        return Arrays.copyOfRange(words, from, Math.min(words.length, from + pageWords(limits)));
    }

    void setPage(int page, long[] pageWords, Limits limits) {
        System.arraycopy(pageWords, 0, words, page * pageWords(limits), pageWords.length);
    }

    void add(long key) {
        for (int round = 0; round < WORDS_FOR_A_KEY; round++) {
            long hash = HashCommon.murmurHash3(key + round);
            words[wordOf(hash)] |= bitsOf(hash);
        }
    }

    boolean mayHave(long key) {
        for (int round = 0; round < WORDS_FOR_A_KEY; round++) {
            long hash = HashCommon.murmurHash3(key + round);
            if ((~words[wordOf(hash)] & bitsOf(hash)) != 0) {
                return false;
            }
        }
        return true;
    }

    private static int pageWords(Limits limits) {
        return Limits.LONG_STEP * limits.sliceEdges();
    }

    private int wordOf(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }

    private static long bitsOf(long hash) {
        long bits = 0;
        for (int i = 0; i < BITS_IN_A_WORD; i++) {
            bits |= 1L << (hash >>> (i * BIT_NUMBER_WIDTH));
        }
        return bits;
    }
}
