package ringwatch.pipeline.write;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.store.FactStore;
import ringwatch.store.Ids;
import ringwatch.store.Table;
import ringwatch.store.Transfers;

/**
 * Rules, for the ids of this node's whole shards, which transfer is the first with its id. Any later one is void. The
 * ruling follows from the log alone, so it is the same on every copy and in every replay. Owned by the writer.
 */
final class IdRulings {
    private final FactStore facts;

    /** Ids whose facts are not in the store yet. None is announced, so none can be forgotten meanwhile. */
    private Set<Name> unwritten = new HashSet<>();

    /** Above the announced position. */
    private final LongSortedSet voids = new LongAVLTreeSet();

    IdRulings(FactStore facts) {
        this.facts = facts;
    }

    /** Gives the transfer's facts, or none if it is void. A store that is ahead of a replay has the id at this very position. */
    List<FactStore.Fact> rule(int shard, long position, Event.Payment payment, Cutoff cutoff) {
        var id = payment.transfer().id();
        var digest = Ids.digest(id);
        return isFirst(id, position, lacks(shard, id, digest, position, cutoff))
                ? Transfers.factsOf(shard, position, payment, cutoff, digest)
                : List.of();
    }

    /** The same for a chunk's transfers. It asks the store about all at once, and gives each shard's together. */
    void ruleAll(List<Saved> transfers, Keys keys, Cutoffs cutoffs, List<FactStore.Fact> into) {
        var shards = new int[transfers.size()];
        var digests = new byte[shards.length][];
        var order = new long[shards.length];
        for (int i = 0; i < shards.length; i++) {
            var id = ((Event.Payment) transfers.get(i).event()).transfer().id();
            shards[i] = keys.shard(id);
            digests[i] = Ids.digest(id);
            order[i] = (long) shards[i] << Integer.SIZE | i;
        }
        Arrays.sort(order);
        var certainlyNew = facts.certainlyNewIds(shards, digests);
        var ids = new ArrayList<FactStore.Fact>(shards.length);
        for (long next : order) {
            int i = (int) next;
            long position = transfers.get(i).position();
            var payment = (Event.Payment) transfers.get(i).event();
            var id = payment.transfer().id();
            var cutoff = cutoffs.at(position);
            if (isFirst(id, position, certainlyNew.get(i) || lacks(shards[i], id, digests[i], position, cutoff))) {
                for (var fact : Transfers.factsOf(shards[i], position, payment, cutoff, digests[i])) {
                    (fact.table() == Table.IDS ? ids : into).add(fact);
                }
            }
        }
        into.addAll(ids);
    }

    private boolean lacks(int shard, Name id, byte[] digest, long position, Cutoff cutoff) {
        return Ids.positionBelow(facts, shard, cutoff, id, digest, position).isEmpty();
    }

    private boolean isFirst(Name id, long position, boolean storeLacksIt) {
        boolean isFirst = storeLacksIt && unwritten.add(id);
        if (!isFirst) {
            voids.add(position);
        }
        return isFirst;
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
