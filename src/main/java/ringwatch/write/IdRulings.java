package ringwatch.write;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.graph.FactStore;
import ringwatch.graph.FactStore.Fact;
import ringwatch.graph.Ids;
import ringwatch.graph.Transfers;
import ringwatch.model.Cutoff;
import ringwatch.model.Event;
import ringwatch.model.Name;

/**
 * Rules, for the ids of this node's whole shards, which transfer is the first with its id. Any later one is void. The
 * ruling follows from the log alone, so it is the same on every copy and in every replay. Owned by the writer.
 */
final class IdRulings {
    /** A transfer, and the facts that it gets if it is the first. */
    private record Claim(long position, Name id, Cutoff cutoff, List<Fact> facts) {
        Fact idFact() {
            return facts.getFirst();
        }
    }

    private final FactStore facts;
    private final List<Claim> claims = new ArrayList<>();

    /** Ids whose facts are not in the store yet. */
    private final Set<Name> unwritten = new HashSet<>();

    /** Above the announced position. */
    private final LongSortedSet voids = new LongAVLTreeSet();

    IdRulings(FactStore facts) {
        this.facts = facts;
    }

    void add(int shard, long position, Event.Payment payment, Cutoff cutoff) {
        claims.add(new Claim(
                position, payment.transfer().id(), cutoff, Transfers.factsOf(shard, position, payment, cutoff)));
    }

    /** Rules on all that were added, and gives the first ones' facts. The store finds many ids quicker than each alone. */
    void rule(List<Fact> batch) {
        var doubtful = facts.mayHaveStems(claims.stream().map(Claim::idFact).toList());
        for (int i = 0; i < claims.size(); i++) {
            var claim = claims.get(i);
            boolean isUnseen = !doubtful.get(i) && claim.cutoff.generation() == 0;
            if (unwritten.add(claim.id) && (isUnseen || !isTaken(claim))) {
                batch.addAll(claim.facts);
            } else {
                voids.add(claim.position);
            }
        }
        claims.clear();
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

    /** A store that is ahead of a replay already has the id, at this very position. */
    private boolean isTaken(Claim claim) {
        return Ids.positionBelow(facts, claim.idFact().shard(), claim.cutoff, claim.id, claim.position)
                .isPresent();
    }
}
