package ringwatch.pipeline.write;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Ids;
import ringwatch.store.Transfers;

/**
 * Rules, for the ids of this node's whole shards, which transfer is the first with its id. Any later one is void. The
 * ruling follows from the log alone, so it is the same on every copy and in every replay. Owned by the writer.
 */
final class IdRulings {
    private final Facts facts;

    /** Ids whose facts are not in the store yet. None is announced, so none can be forgotten meanwhile. */
    private Set<Name> unwritten = new HashSet<>();

    /** Above the announced position. */
    private final LongSortedSet voids = new LongAVLTreeSet();

    IdRulings(Facts facts) {
        this.facts = facts;
    }

    /** Gives the transfer's facts, or none if it is void. A store that is ahead of a replay has the id at this very position. */
    List<FactStore.Fact> rule(int shard, long position, Event.Payment payment, Cutoff cutoff) {
        var id = payment.transfer().id();
        var digest = Ids.digest(id);
        if (Ids.positionBelow(facts, shard, cutoff, id, digest, position).isEmpty() && unwritten.add(id)) {
            return Transfers.factsOf(shard, position, payment, cutoff, digest);
        }
        voids.add(position);
        return List.of();
    }

    void onWritten() {
        if (!unwritten.isEmpty()) {
            // Clearing takes as long as the set ever was, and an import makes it long.
            unwritten = new HashSet<>();
        }
    }

    void onAnnounced(long through) {
        while (!voids.isEmpty() && voids.firstLong() <= through) {
            voids.remove(voids.firstLong());
        }
    }

    long[] voids() {
        return voids.toLongArray();
    }
}
