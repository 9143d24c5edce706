package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A set of keys that may say yes wrongly, for one in a hundred at most. It stays in the processor's cache where an index does
 * not, which counts when every account of every transfer is put to it. Used under the lock; without it, a new key may be missed.
 */
final class KeySieve {
    private static final int KEYS_PER_WORD = 4;

    private final LongArrayList keys = new LongArrayList();
    private volatile long[] words = new long[1];

    void add(long key) {
        keys.add(key);
        if (keys.size() > words.length * KEYS_PER_WORD) {
            var larger = new long[2 * words.length];
            keys.forEach((long each) -> set(larger, each));
            words = larger;
        } else {
            set(words, key);
        }
    }

    boolean mayHave(long key) {
        var all = words;
        long hash = HashCommon.mix(key);
        return (bitsOf(hash) & ~all[wordOf(all, hash)]) == 0;
    }

    private static void set(long[] words, long key) {
        long hash = HashCommon.mix(key);
        words[wordOf(words, hash)] |= bitsOf(hash);
    }

    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }

    private static int wordOf(long[] words, long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }
}
