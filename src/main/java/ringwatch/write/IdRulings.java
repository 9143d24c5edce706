package ringwatch.write;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.HashSet;
import java.util.Set;
import ringwatch.graph.Facts;
import ringwatch.graph.Ids;
import ringwatch.model.Cutoff;
import ringwatch.model.Name;

/**
 * Rules, for the ids of this node's whole shards, which transfer is the first with its id. Any later one is void. The
 * ruling follows from the log alone, so it is the same on every copy and in every replay. Owned by the writer.
 */
final class IdRulings {
    private final Facts facts;

    /** Ids whose facts are not in the store yet. None is announced, so none can be forgotten meanwhile. */
    private final Set<Name> unwritten = new HashSet<>();

    /** Above the announced position. */
    private final LongSortedSet voids = new LongAVLTreeSet();

    IdRulings(Facts facts) {
        this.facts = facts;
    }

    /** A store that is ahead of a replay already has the id, at this very position. */
    boolean isFirst(int shard, long position, Name id, Cutoff cutoff) {
        boolean isFirst = Ids.positionBelow(facts, shard, cutoff, id, position).isEmpty() && unwritten.add(id);
        if (!isFirst) {
            voids.add(position);
        }
        return isFirst;
    }

    void onWritten() {
        unwritten.clear();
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
