package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Name;

/**
 * Claims about a name's links or exemption that a shard has confirmed, since those next to a mule are the same for many checks. Any thread
 * may use it, at positions whose flags this node {@linkplain Filters#hasFlags has}.
 */
public final class ConfirmedClaims {
    private record Confirmed(Object claim, long position) {}

    private final AtomicReferenceArray<@Nullable Confirmed> slots =
            new AtomicReferenceArray<>(Integer.highestOneBit(Math.max(1, HeapBudget.CACHED_TRANSFERS.bound() / 8)));
    private final Supplier<LastChanges> changes;

    ConfirmedClaims(Supplier<LastChanges> changes) {
        this.changes = changes;
    }

    /** Claims that say the same must be equal, whatever their positions. */
    public void add(Object claim, long position) {
        slots.set(slotOf(claim), new Confirmed(claim, position));
    }

    public boolean surelyHolds(Object claim, Name subject, long position) {
        var known = slots.get(slotOf(claim));
        return known != null && known.claim.equals(claim) && changes.get().isAlikeAt(subject, known.position, position);
    }

    private int slotOf(Object claim) {
        return HashCommon.mix(claim.hashCode()) & (slots.length() - 1);
    }
}
