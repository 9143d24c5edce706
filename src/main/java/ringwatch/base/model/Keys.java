package ringwatch.base.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Turns names into 64-bit keys, and keys into shards. The hash is seeded with a secret of the cluster. Two names may
 * share a key, so whatever is found by key is confirmed by name before it counts.
 */
public final class Keys {
    /** An edge has eight bits for the shard of its transfer's id. */
    public static final int MAX_SHARDS = 256;

    private final Hasher64 hasher;
    private final long mask;
    private final int shards;

    public Keys(long seed, int shards) {
        this(seed, shards, Long.SIZE);
    }

    /** Keeps only the top {@code bits} of each key. With few, collisions become common enough to test. */
    public Keys(long seed, int shards, int bits) {
        Invariant.check(shards > 0 && shards <= MAX_SHARDS, "1 to 256 shards", shards);
        this.hasher = Hashing.komihash5_0(seed);
        this.mask = -1L << (Long.SIZE - bits);
        this.shards = shards;
    }

    public int shards() {
        return shards;
    }

    public long key(Name name) {
        return hasher.hashBytesToLong(name.packed()) & mask;
    }

    /** Of a packed name that lies among other bytes. */
    public long key(byte[] bytes, int offset, int length) {
        return hasher.hashBytesToLong(bytes, offset, length) & mask;
    }

    /** Each shard is one range of keys, compared without sign. */
    public int shard(long key) {
        return (int) Math.unsignedMultiplyHigh(key, shards);
    }

    public int shard(Name name) {
        return shard(key(name));
    }
}
