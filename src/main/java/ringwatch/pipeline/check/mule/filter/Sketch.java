package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A Bloom filter of the keys at the far ends of a hub's edges. Pages from different scans fit together, if each has all the keys
 * needed.
 *
 * <p>A key is put to every flagged hub's sketch, so their errors add up. Each therefore errs in proportion to its edges, as the
 * filters of Monkey do (Dayan and others, 2017): a million edges let about one wrong key in a million through, however many
 * hubs they belong to.
 */
final class Sketch {
    /** A key's hashes, which are the same for every sketch. */
    record Hashes(long block, long one, long other) {
        static Hashes of(long key) {
            return new Hashes(
                    HashCommon.murmurHash3(key), HashCommon.murmurHash3(key + 1), HashCommon.murmurHash3(key + 2));
        }

        long bitsIn(int word) {
            return 1L << (one >>> (word * BIT_NUMBER_WIDTH)) | 1L << (other >>> (word * BIT_NUMBER_WIDTH));
        }
    }

    /** That lets one wrong key in 15,000 through, which is the due of a hub with {@link #LARGEST_EDGES}. */
    private static final int LEAST_BYTES_FOR_AN_EDGE = 3;

    private static final double LARGEST_EDGES = 60e6;

    /** Errors fall with about this power of the bytes for an edge. */
    private static final double ERROR_POWER = 9;

    /** A key sets two bits in each word of one block, so it costs one cache miss. */
    static final int BLOCK_WORDS = 8;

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
        double timesSmaller = Math.max(1, LARGEST_EDGES / Math.max(1, edges));
        double bytesForAnEdge = LEAST_BYTES_FOR_AN_EDGE * StrictMath.pow(timesSmaller, 1 / ERROR_POWER);
        long words = 1 + (long) (edges * bytesForAnEdge) / Long.BYTES;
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
                int block = blockOf(HashCommon.murmurHash3(keys[i]));
                seen += words[block] + words[block + BLOCK_WORDS - 1];
            }
            touched = seen;
            for (int i = from; i < to; i++) {
                add(keys[i]);
            }
        }
    }

    void add(long key) {
        var hashes = Hashes.of(key);
        int block = blockOf(hashes.block);
        for (int i = 0; i < BLOCK_WORDS; i++) {
            words[block + i] |= hashes.bitsIn(i);
        }
    }

    boolean mayHave(long key) {
        return mayHave(Hashes.of(key));
    }

    /** The first word turns most keys away. */
    boolean mayHave(Hashes key) {
        int block = blockOf(key.block);
        for (int i = 0; i < BLOCK_WORDS; i++) {
            if ((~words[block + i] & key.bitsIn(i)) != 0) {
                return false;
            }
        }
        return true;
    }

    private static int pageWords(Thresholds limits) {
        return Thresholds.LONG_STEP * limits.sliceEdges();
    }

    private int blockOf(long hash) {
        return BLOCK_WORDS * (int) Math.unsignedMultiplyHigh(hash, words.length / BLOCK_WORDS);
    }
}
