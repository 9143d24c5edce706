package ringwatch.graph;

import java.nio.ByteBuffer;
import ringwatch.model.Cutoff;
import ringwatch.model.Name;

/**
 * The keys of {@link Table#IDS} once ids are forgotten. An id that is used again goes to a later generation, so no key
 * ever gets a second value, and a whole generation is erased as one range.
 */
public final class Ids {
    /** No packed name starts with it, so the first generation, whose keys are the bare ids, sorts below all others. */
    private static final byte LATER_GENERATION = -1;

    private Ids() {}

    /** Where an id that is saved under this cutoff goes. */
    public static byte[] key(Cutoff cutoff, Name id) {
        return key(cutoff.generation(), id.packed());
    }

    /** The position of a kept transfer that has the id in the generation before the cutoff's own, or 0. */
    public static long inEarlierGeneration(Facts facts, int shard, Cutoff cutoff, Name id) {
        var value = cutoff.generation() == 0
                ? null
                : facts.get(shard, Table.IDS, key(cutoff.generation() - 1, id.packed()));
        long position =
                value == null ? 0 : Transfers.positionIn(new FactStore.Fact(shard, Table.IDS, id.packed(), value));
        return position > cutoff.records() ? position : 0;
    }

    /** All ids with lower keys are forgotten. */
    public static byte[] lowestKept(Cutoff cutoff) {
        return key(Math.max(0, cutoff.generation() - 1), FactKey.NONE);
    }

    public static byte[] key(int generation, byte[] id) {
        return generation == 0
                ? id
                : ByteBuffer.allocate(1 + Integer.BYTES + id.length)
                        .put(LATER_GENERATION)
                        .putInt(generation)
                        .put(id)
                        .array();
    }
}
