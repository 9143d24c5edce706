package ringwatch.store.disk;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A Bloom filter of all ids in a store, with each one's bits in one word. It turns a new id away with one fetch from
 * memory, where RocksDB needs one or two for each level. Past its capacity it lets more and more through, and stays right.
 */
final class SeenIds {
    private static final int BITS_PER_ID = 5;
    private static final int BIT_NUMBER_BITS = 6;

    /** A share of its bits. A full-size node's ids set 30%, and at 50% it errs ten times as often. */
    private static final double MOST_SET_IN_VAIN = 0.2;

    /** Once the store is open, bits are only ever set. */
    final long[] words;

    SeenIds(long bytes) {
        words = new long[Math.toIntExact(bytes / Long.BYTES)];
    }

    /** Returns true only if the place is certainly new. */
    boolean add(long place) {
        long hash = HashCommon.murmurHash3(place);
        long before = words[wordOf(hash)];
        words[wordOf(hash)] = before | bitsOf(hash);
        return lacks(place, before);
    }

    boolean mayHave(long place) {
        return !lacks(place, words[wordOf(HashCommon.murmurHash3(place))]);
    }

    /** The indexes of the places that are certainly new. Their words are fetched first, so that the cache misses overlap. */
    BitSet lacking(long[] places) {
        var fetched = new long[places.length];
        for (int i = 0; i < places.length; i++) {
            fetched[i] = words[wordOf(HashCommon.murmurHash3(places[i]))];
        }
        var lacking = new BitSet(places.length);
        for (int i = 0; i < places.length; i++) {
            lacking.set(i, lacks(places[i], fetched[i]));
        }
        return lacking;
    }

    /** It never forgets an id that was erased. This says whether it has many more than so many. */
    boolean isWorn(long ids) {
        double bits = (double) words.length * Long.SIZE;
        double expected = -Math.expm1(-BITS_PER_ID * (ids / bits));
        return Arrays.stream(words).map(Long::bitCount).sum() / bits > expected + MOST_SET_IN_VAIN;
    }

    /** Differs between filters that would give an id other bits, as one of another size or another release might. */
    long layout() {
        long hash = HashCommon.murmurHash3(1L);
        return HashCommon.mix(((long) words.length << Integer.SIZE) + wordOf(hash)) ^ bitsOf(hash);
    }

    private static boolean lacks(long place, long word) {
        return (~word & bitsOf(HashCommon.murmurHash3(place))) != 0;
    }

    private int wordOf(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }

    private static long bitsOf(long hash) {
        long bits = 0;
        for (int i = 0; i < BITS_PER_ID; i++) {
            bits |= 1L << (hash >>> (i * BIT_NUMBER_BITS));
        }
        return bits;
    }
}
