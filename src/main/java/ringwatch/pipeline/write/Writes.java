package ringwatch.pipeline.write;

import java.util.function.IntPredicate;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Ref;

/** Turns a saved transfer into edges. */
public final class Writes {
    private Writes() {}

    /** Enters a leg in its payer's out-list and its payee's in-list, as far as this node holds their shards. */
    public static void addEdges(Keys keys, EdgeStore edges, long position, Transfer transfer, IntPredicate holdsShard) {
        if (!transfer.isLeg()) {
            return;
        }
        long payer = keys.key(transfer.payer());
        long payee = keys.key(transfer.payee());
        long ref = Ref.of(position, keys.shard(transfer.id()));
        if (holdsShard.test(keys.shard(payer))) {
            edges.add(payer, Direction.OUT, payee, transfer.amountMinor(), transfer.timeMicros(), ref);
        }
        if (holdsShard.test(keys.shard(payee))) {
            edges.add(payee, Direction.IN, payer, transfer.amountMinor(), transfer.timeMicros(), ref);
        }
    }
}
