package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;

/**
 * A Bloom filter of the keys at the far ends of a hub's edges. It lets a few wrong keys in a million through. It comes in
 * parts, each of which takes one scan and one message.
 */
final class Sketch {
    /** The bits of the keys that hash to one of so many parts. */
    record Part(int parts, long[] words) {
        static Part read(Edges edges, Ask.SketchOf asked, int edgesInPart) {
            long degree = EdgePage.degree(edges, asked.hub());
            int parts = asked.parts() > 0 ? asked.parts() : Math.toIntExact(1 + degree / edgesInPart);
            var part = new Part(parts, new long[Math.toIntExact(1 + degree / parts / EDGES_IN_A_WORD)]);
            for (var direction : Direction.values()) {
                edges.scan(asked.hub(), direction, asked.position(), (other, _, _, _) -> {
                    if (partOf(other, parts) == asked.part()) {
                        part.add(other);
                    }
                    return true;
                });
            }
            return part;
        }

        private void add(long key) {
            for (int round = 0; round < WORDS_FOR_A_KEY; round++) {
                long hash = HashCommon.murmurHash3(key + round);
                words[wordOf(hash)] |= bitsOf(hash);
            }
        }

        private boolean mayHave(long key) {
            for (int round = 0; round < WORDS_FOR_A_KEY; round++) {
                long hash = HashCommon.murmurHash3(key + round);
                if ((~words[wordOf(hash)] & bitsOf(hash)) != 0) {
                    return false;
                }
            }
            return true;
        }

        private int wordOf(long hash) {
            return (int) Math.unsignedMultiplyHigh(hash, words.length);
        }
    }

    private static final int EDGES_IN_A_WORD = 2;
    private static final int WORDS_FOR_A_KEY = 4;
    private static final int BITS_IN_A_WORD = 4;
    private static final int BIT_NUMBER_WIDTH = 6;

    /** It is worn once it has taken this part more keys than it was made for. */
    private static final int GROWTH_DIVISOR = 4;

    private final List<Part> arrived = new ArrayList<>(1);
    private int parts;
    private long madeFor;
    private long added;

    /** The question for the next part. */
    Ask.SketchOf next(long hub, long position, boolean awaited) {
        return new Ask.SketchOf(hub, parts, arrived.size(), position, awaited);
    }

    void addPart(Part part) {
        parts = part.parts;
        arrived.add(part);
        madeFor += (long) EDGES_IN_A_WORD * part.words.length;
    }

    boolean isWhole() {
        return parts > 0 && arrived.size() == parts;
    }

    boolean isWorn() {
        return added > madeFor / GROWTH_DIVISOR;
    }

    /** Does nothing if the key's part is still to come. */
    void add(long key) {
        int part = partOf(key, parts);
        if (part < arrived.size() && !mayHave(key)) {
            arrived.get(part).add(key);
            added++;
        }
    }

    boolean mayHave(long key) {
        return arrived.get(partOf(key, parts)).mayHave(key);
    }

    private static int partOf(long key, int parts) {
        return (int) Math.unsignedMultiplyHigh(key, parts);
    }

    private static long bitsOf(long hash) {
        long bits = 0;
        for (int i = 0; i < BITS_IN_A_WORD; i++) {
            bits |= 1L << (hash >>> (i * BIT_NUMBER_WIDTH));
        }
        return bits;
    }
}
