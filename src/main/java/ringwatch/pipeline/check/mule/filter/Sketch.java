package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A Bloom filter of the keys at the far ends of a hub's edges. At three bytes an edge, it lets about one wrong key
 * in 15,000 through. Pages from different scans fit together, if each has all the keys needed.
 */
final class Sketch {
    private static final int BYTES_FOR_AN_EDGE = 3;
    /** A key sets two bits in each word of one block, so it costs one cache miss. */
    private static final int BLOCK_WORDS = 8;

    private static final int BIT_NUMBER_WIDTH = 6;
    private static final int SIZE_BITS = 3;

    private static final int OVERLAPPED = 64;

    private final long[] words;

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
    private long touched;

    Sketch(int words) {
        this.words = new long[words];
    }

    /** Rounded up to a few bits, so that nodes that see slightly different degrees ask for the same sketch. */
    static int wordsFor(long edges) {
        long words = 1 + edges * BYTES_FOR_AN_EDGE / Long.BYTES;
        long step = Math.max(BLOCK_WORDS, Long.highestOneBit(words) >> SIZE_BITS);
        return Math.toIntExact(Math.ceilDiv(words, step) * step);
    }

    int words() {
        return words.length;
    }

    int pages(Thresholds limits) {
        return Math.ceilDiv(words.length, pageWords(limits));
    }

    long[] page(int page, Thresholds limits) {
        int from = page * pageWords(limits);
        return Arrays.copyOfRange(words, from, Math.min(words.length, from + pageWords(limits)));
    }

    void setPage(int page, long[] pageWords, Thresholds limits) {
        System.arraycopy(pageWords, 0, words, page * pageWords(limits), pageWords.length);
    }

    /** It first reads a word of each key's block, in a loop so short that the cache misses overlap. */
    void addAll(long[] keys, int count) {
        for (int from = 0; from < count; from += OVERLAPPED) {
            int to = Math.min(count, from + OVERLAPPED);
            long seen = 0;
            for (int i = from; i < to; i++) {
                int block = blockOf(keys[i]);
                seen += words[block] + words[block + BLOCK_WORDS - 1];
            }
            touched = seen;
            for (int i = from; i < to; i++) {
                add(keys[i]);
            }
        }
    }

    void add(long key) {
        int block = blockOf(key);
        long one = HashCommon.murmurHash3(key + 1);
        long other = HashCommon.murmurHash3(key + 2);
        for (int i = 0; i < BLOCK_WORDS; i++) {
            words[block + i] |= bitOf(one, i) | bitOf(other, i);
        }
    }

    boolean mayHave(long key) {
        int block = blockOf(key);
        long one = HashCommon.murmurHash3(key + 1);
        long other = HashCommon.murmurHash3(key + 2);
        long lacking = 0;
        for (int i = 0; i < BLOCK_WORDS; i++) {
            lacking |= ~words[block + i] & (bitOf(one, i) | bitOf(other, i));
        }
        return lacking == 0;
    }

    private static int pageWords(Thresholds limits) {
        return Thresholds.LONG_STEP * limits.sliceEdges();
    }

    private int blockOf(long key) {
        return BLOCK_WORDS * (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), words.length / BLOCK_WORDS);
    }

    private static long bitOf(long hash, int word) {
        return 1L << (hash >>> (word * BIT_NUMBER_WIDTH));
    }
}
