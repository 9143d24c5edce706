package ringwatch.pipeline.write;

import java.util.function.IntPredicate;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Ref;

/** Turns a saved transfer into edges. */
public final class Writes {
    /** One of an {@link EdgeStore}'s two ways in. */
    interface Adder {
        void add(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref);
    }

    private Writes() {}

    /** Enters a leg in its payer's out-list and its payee's in-list, as far as this node holds their shards. */
    public static void addEdges(Keys keys, EdgeStore edges, long position, Transfer transfer, IntPredicate holdsShard) {
        if (transfer.isLeg()) {
            legsInto(keys, edges, holdsShard)
                    .add(
                            position,
                            keys.key(transfer.id()),
                            keys.key(transfer.payer()),
                            keys.key(transfer.payee()),
                            transfer.amountMinor(),
                            transfer.timeMicros());
        }
    }

    static SavedEvents.Legs legsInto(Keys keys, EdgeStore edges, IntPredicate holdsShard) {
        return legsThrough(keys, edges::add, holdsShard);
    }

    static SavedEvents.Legs legsThrough(Keys keys, Adder edges, IntPredicate holdsShard) {
        return (position, id, payer, payee, amountMinor, timeMicros) -> {
            long ref = Ref.of(position, keys.shard(id));
            if (holdsShard.test(keys.shard(payer))) {
                edges.add(payer, Direction.OUT, payee, amountMinor, timeMicros, ref);
            }
            if (holdsShard.test(keys.shard(payee))) {
                edges.add(payee, Direction.IN, payer, amountMinor, timeMicros, ref);
            }
        };
    }
}
