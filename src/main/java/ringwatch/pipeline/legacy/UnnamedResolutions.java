package ringwatch.pipeline.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import ringwatch.base.model.Action;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Ids;
import ringwatch.store.Table;

/**
 * A release or rejection of an older release names only an id, which several transfers can have had under a retention. So while
 * its transfer is still kept, a fact beside it records which that is. Until something is forgotten, no id is reused and none is needed.
 */
public final class UnnamedResolutions {
    private static final byte[] PREFIX = new Indexes.Worklist.ResolvedTransfer().prefix();

    private UnnamedResolutions() {}

    public static boolean needsFact(Action action, Cutoff cutoff) {
        return action.verb().resolvesTransfer() && action.transferPosition() == 0 && cutoff.records() > 0;
    }

    /** Empty if its transfer is forgotten already. The cutoff must not lie below the resolution's own. */
    public static Optional<FactStore.Fact> factOf(Facts facts, int shard, Name id, long position, Cutoff cutoff) {
        return Ids.positionBelow(facts, shard, cutoff, id, Ids.digest(id), position).stream()
                .mapToObj(transfer ->
                        new FactStore.Fact(shard, Table.WORKLISTS, FactKey.of(PREFIX, position), FactKey.of(transfer)))
                .findFirst();
    }

    /** For a checkpoint of format 1 or 2. At any later start it would add needless facts, which the other copies lack. */
    public static List<FactStore.Fact> factsOf(Keys keys, Facts facts, int shard, long through, Cutoff cutoff) {
        var found = new ArrayList<FactStore.Fact>();
        var resolved = new Indexes.Worklist.Resolved("").prefix();
        facts.scanNumbers(shard, Table.WORKLISTS, resolved, cutoff.records(), through, (key, value) -> {
            var id = new Name(value);
            long position = FactKey.number(key);
            var actionKey = FactKey.of(Indexes.actionsPrefix(keys, Action.Target.TRANSFER, id), position);
            var action = Indexes.ACTION.decode(Objects.requireNonNull(facts.get(shard, Table.ACTIONS, actionKey)));
            if (!needsFact(action, cutoff)) {
                return false;
            }
            factOf(facts, shard, id, position, cutoff).ifPresent(found::add);
            return true;
        });
        return found;
    }

    /** The position of the transfer that the resolution at a position was for, or 0 if none is recorded. */
    public static long transferOf(Facts facts, int shard, long position) {
        var value = facts.get(shard, Table.WORKLISTS, FactKey.of(PREFIX, position));
        return value == null ? 0 : FactKey.number(value);
    }
}
