package ringwatch.store.disk;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * A Bloom filter of all ids in a store, with each one's bits in one word. It turns a new id away with one fetch from
 * memory, where RocksDB needs one or two for each level. It is not saved, so after a restart it may have any id of a shard until
 * {@link IdRecall} has read that shard. Past its capacity it lets more and more through, and stays right.
 */
final class SeenIds {
    private static final int BITS_PER_ID = 5;
    private static final int BIT_NUMBER_BITS = 6;

    private final long[] words;
    private int knownShards;

    SeenIds(long bytes, int knownShards) {
        words = new long[Math.toIntExact(bytes / Long.BYTES)];
        this.knownShards = knownShards;
    }

    /** It has all ids of the shards below this number. */
    int knownShards() {
        return knownShards;
    }

    void onKnown(int shards) {
        knownShards = shards;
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

    private boolean lacks(long place, long word) {
        return IdIndex.shardOf(place) < knownShards && (~word & bitsOf(HashCommon.murmurHash3(place))) != 0;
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
