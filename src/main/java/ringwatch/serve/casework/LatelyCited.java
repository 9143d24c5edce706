package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.function.Predicate;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.cluster.ledger.Alerted;
import ringwatch.cluster.ledger.Change;
import ringwatch.pipeline.sink.Citations.Cited;

/**
 * Which of the latest transfers a case may cite. Citations lie on their cases' shards, so a search for them asks every shard. But each
 * comes through the log, after its transfer, and few transfers have any. So this node can clear all others by itself. Owned by the front loop.
 */
final class LatelyCited {
    /** It keeps one to two times as many ids, in up to 8 MiB. A backlog that outlasts them must ask every shard. */
    static final int GENERATION = 1 << 18;

    /** The keys of the ids that were cited from a position on. Queries read them meanwhile. */
    private record Generation(long after, LongSet ids) {
        Generation(long after) {
            this(after, LongSets.synchronize(new LongOpenHashSet()));
        }
    }

    private final Keys keys;
    private Generation newer = new Generation(Long.MAX_VALUE);
    private Generation older = newer;

    LatelyCited(Keys keys) {
        this.keys = keys;
    }

    /** It is given all changes from now on. */
    void beginAfter(long position) {
        newer = new Generation(position);
        older = newer;
    }

    /** @param lastPosition no transfer of the change's entry, or an earlier one, lies above it */
    void note(Change change, long lastPosition) {
        if (change instanceof Alerted alerted && !alerted.isWeak()) {
            note(alerted.alert(), lastPosition);
        } else if (change instanceof Change.Signed signed) {
            for (var each : signed.changes()) {
                if (each.event() instanceof Event.Acted(var action) && action.opened() != null) {
                    note(action.opened(), lastPosition);
                }
            }
        }
    }

    void note(Alert inCase, long lastPosition) {
        if (newer.ids.size() >= GENERATION) {
            older = newer;
            newer = new Generation(lastPosition);
        }
        inCase.cited().forEach(id -> newer.ids.add(keys.key(id)));
    }

    /** For any thread. It is false only for a transfer that no case cites as of now. */
    Predicate<Cited> mayBeCited() {
        var first = older;
        var second = newer;
        return transfer -> {
            long key = keys.key(transfer.id());
            return transfer.position() <= first.after || first.ids.contains(key) || second.ids.contains(key);
        };
    }
}
