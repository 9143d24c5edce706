package ringwatch.store;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Name;

/**
 * The keys of {@link Table#IDS}: a generation, a short digest of the id, and a position. The id itself is kept only in
 * its transfer, which settles whether a digest was really its own. A forgotten generation is erased as one range.
 */
public final class Ids {
    /** Among the six million ids of a full-size shard, one new id in 180,000 meets another's digest. */
    public static final int DIGEST_BYTES = 5;

    /** The generation and the digest. */
    public static final int STEM_BYTES = Integer.BYTES + DIGEST_BYTES;

    private Ids() {}

    /** It is cryptographic, so that a sender cannot make many ids share one. */
    public static byte[] digest(Name id) {
        return Digests.sha256(id.packed());
    }

    /** Where an id that is saved under this cutoff goes. */
    static byte[] key(Cutoff cutoff, byte[] digest, long position) {
        return FactKey.of(stem(cutoff.generation(), digest), position);
    }

    /** The position of the transfer that has the id and is kept under the cutoff, if it is below {@code bound}. */
    public static OptionalLong positionBelow(
            Facts facts, int shard, Cutoff cutoff, Name id, byte[] digest, long bound) {
        OptionalLong[] found = {OptionalLong.empty()};
        Facts.Visitor confirm = (key, _) -> {
            long position = FactKey.number(key);
            if (position > cutoff.records() && position < bound && isAt(facts, shard, position, id)) {
                found[0] = OptionalLong.of(position);
            }
            return found[0].isEmpty();
        };
        for (int generation = cutoff.generation();
                generation >= oldestKept(cutoff) && found[0].isEmpty();
                generation--) {
            facts.scan(shard, Table.IDS, stem(generation, digest), FactKey.NONE, confirm);
        }
        return found[0];
    }

    /** All ids with lower keys are forgotten. */
    public static byte[] lowestKept(Cutoff cutoff) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(oldestKept(cutoff)).array();
    }

    /** A shard that was fetched from copies that are ahead may have digests whose transfers are still to come. */
    private static boolean isAt(Facts facts, int shard, long position, Name id) {
        return Transfers.ifAt(facts, shard, position)
                .filter(payment -> payment.transfer().id().equals(id))
                .isPresent();
    }

    private static int oldestKept(Cutoff cutoff) {
        return Math.max(0, cutoff.generation() - 1);
    }

    private static byte[] stem(int generation, byte[] digest) {
        return ByteBuffer.allocate(STEM_BYTES)
                .putInt(generation)
                .put(digest, 0, DIGEST_BYTES)
                .array();
    }
}
