package ringwatch.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;

/**
 * Reads transfers for evidence, and keeps them in memory. The same legs of busy accounts are part of many rings, and the store
 * takes long over each even if it has the block in its own cache. A position never gets another transfer, so nothing here goes
 * stale. For any thread: a race only loses an entry.
 *
 * <p>Most transfers are read just once. So a position has two slots: one for newcomers, and one for those that were read again.
 */
public final class TransferCache {
    private record Entry(long position, byte[] value) {}

    private final Facts facts;
    private final AtomicReferenceArray<@Nullable Entry> entries;

    /** The slots are rounded down to a power of two. Each takes about 100 bytes once it is filled. */
    public TransferCache(Facts facts, int slots) {
        this.facts = facts;
        this.entries = new AtomicReferenceArray<>(Integer.highestOneBit(slots));
    }

    /** As {@link Transfers#at}. */
    public Transfer at(int shard, long position) {
        return paymentAt(shard, position).transfer();
    }

    public Event.Payment paymentAt(int shard, long position) {
        return Transfers.paymentIn(valueAt(shard, position));
    }

    private byte[] valueAt(int shard, long position) {
        int newcomers = (int) HashCommon.mix(position) & (entries.length() - 2);
        int regulars = newcomers + 1;
        var regular = entries.get(regulars);
        if (regular != null && regular.position == position) {
            return regular.value;
        }
        var newcomer = entries.get(newcomers);
        if (newcomer != null && newcomer.position == position) {
            entries.set(regulars, newcomer);
            entries.set(newcomers, regular);
            return newcomer.value;
        }
        var value = Transfers.valueAt(facts, shard, position);
        entries.set(newcomers, new Entry(position, value));
        return value;
    }
}
