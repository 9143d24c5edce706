package ringwatch.node.upgrade;

import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;

/** How many edges each shard must have for one shard's transfers, above one position and through another. */
record EdgeCounts(long after, long through, int[] byShard) {
    boolean covers(long position) {
        return position > after && position <= through;
    }

    void add(Keys keys, long position, Transfer transfer) {
        if (covers(position) && transfer.isLeg()) {
            byShard[keys.shard(transfer.payer())]++;
            byShard[keys.shard(transfer.payee())]++;
        }
    }
}
