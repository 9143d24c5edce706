package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each list of edges, a position at or above that of its last saved leg. Most lists have no recent leg, and one look here
 * spares a probe from asking every {@link LegIndex}. The front loop writes it, and any thread reads it.
 */
final class LastLegs {
    /** At 30,000 transfers a second, one probe in ten then asks in vain. */
    private static final int SLOTS = 1 << 15;

    private final AtomicLongArray positions = new AtomicLongArray(SLOTS);

    /** Positions never fall. The side is 0 for an out-list and 1 for an in-list. */
    void note(long account, int side, long position) {
        positions.setOpaque(slot(account, side), position);
    }

    boolean mayHaveAbove(long account, int side, long position) {
        return positions.getOpaque(slot(account, side)) > position;
    }

    private static int slot(long account, int side) {
        return ((int) (HashCommon.mix(account) >>> Integer.SIZE) ^ side) & (SLOTS - 1);
    }
}
