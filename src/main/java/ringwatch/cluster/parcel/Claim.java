package ringwatch.cluster.parcel;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.ledger.Events;

/** This node's need of its portion of one chunk. Owned by the parcel loop, until it is settled. */
final class Claim {
    static final int NOBODY = -1;

    final Events.Parcelled handle;
    final BitSet shards;
    final long lastPosition;

    /** Of the entry with the handle, or a later one. */
    final long index;

    /** The keepers that have said that they lack the parcel. */
    final Set<Integer> lacking = new HashSet<>();

    /** Its keepers, or whoever has taken their places. */
    List<Integer> sources;

    int askedNode = NOBODY;
    long askedNanos;
    int tries;

    /** Null if it was settled as lost. */
    volatile Events.@Nullable Portion rows;

    volatile boolean isSettled;

    Claim(Events.Parcelled handle, BitSet shards, long lastPosition, long index) {
        this.handle = handle;
        this.sources = handle.parcel().keepers();
        this.shards = shards;
        this.lastPosition = lastPosition;
        this.index = index;
    }

    /** About. Each row has three names, of which any may put it in the portion. */
    long bytes(int allShards) {
        return (long) handle.bytes() * Math.min(allShards, 3 * shards.cardinality()) / allShards;
    }
}
