package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;

/**
 * A Bloom filter of the keys at the far ends of a hub's edges, with each key's bits in two adjacent words. It takes one
 * scan and one message, and needs no index, so checks can go on long before the keys themselves have come.
 */
record Sketch(long[] words) {
    /** That lets about one wrong key in 700 through. */
    private static final int EDGES_IN_A_PAIR = 8;

    /** 6 MiB. A link drops what it is given while 8 MiB wait on it. */
    private static final int MAX_PAIRS = 3 << 17;

    private static final int BITS_IN_A_WORD = 4;
    private static final int BIT_NUMBER_WIDTH = 6;

    static Sketch read(Edges edges, long hub, long position) {
        int pairs = Math.clamp(EdgePage.degree(edges, hub) / EDGES_IN_A_PAIR, 1, MAX_PAIRS);
        var sketch = new Sketch(new long[2 * pairs]);
        for (var direction : Direction.values()) {
            edges.scan(hub, direction, position, (other, _, _, _) -> sketch.add(other));
        }
        return sketch;
    }

    boolean mayHave(long key) {
        long hash = HashCommon.murmurHash3(key);
        int at = firstWord(key);
        return (~words[at] & bits(hash)) == 0 && (~words[at + 1] & bits(hash >>> Integer.SIZE)) == 0;
    }

    private boolean add(long key) {
        long hash = HashCommon.murmurHash3(key);
        int at = firstWord(key);
        words[at] |= bits(hash);
        words[at + 1] |= bits(hash >>> Integer.SIZE);
        return true;
    }

    private int firstWord(long key) {
        return 2 * (int) Math.unsignedMultiplyHigh(key, words.length / 2);
    }

    private static long bits(long hash) {
        long bits = 0;
        for (int i = 0; i < BITS_IN_A_WORD; i++) {
            bits |= 1L << (hash >>> (i * BIT_NUMBER_WIDTH));
        }
        return bits;
    }
}
