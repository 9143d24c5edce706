package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each list of edges, a position at or above that of its last saved leg. Most lists have no recent leg, and one look here
 * spares a probe from asking every {@link LegIndex}. The front loop writes it, and any thread reads it.
 *
 * <p>Lists share slots. A slot has the position of its last leg, a <i>tag</i> of that one's list, and how far at least the last leg with
 * any other tag lies back.
 */
final class LastLegs {
    /** At 60,000 transfers a second, one probe in fifty then asks in vain. */
    private static final int SLOTS = 1 << 15;

    private static final int TAG_BITS = 7;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int GAP_BITS = 8;
    private static final int MOST_GAP_UNITS = (1 << GAP_BITS) - 1;
    private static final int GAP_UNIT = 64;

    private final AtomicLongArray slots = new AtomicLongArray(SLOTS);

    /** Positions never fall. The side is 0 for an out-list and 1 for an in-list. */
    void note(long account, int side, long position) {
        long hash = HashCommon.mix(account);
        long before = slots.getPlain(slot(hash, side));
        long other = tagOf(before) == tagOf(hash) ? otherOf(before) : lastOf(before);
        long gap = Math.clamp((position - other) / GAP_UNIT, 0, MOST_GAP_UNITS);
        slots.setOpaque(slot(hash, side), (position << GAP_BITS | gap) << TAG_BITS | tagOf(hash));
    }

    boolean mayHaveAbove(long account, int side, long position) {
        long hash = HashCommon.mix(account);
        long noted = slots.getOpaque(slot(hash, side));
        return (tagOf(noted) == tagOf(hash) ? lastOf(noted) : otherOf(noted)) > position;
    }

    private static long tagOf(long word) {
        return word & TAG_MASK;
    }

    private static long lastOf(long noted) {
        return noted >>> (GAP_BITS + TAG_BITS);
    }

    private static long otherOf(long noted) {
        return lastOf(noted) - (noted >>> TAG_BITS & MOST_GAP_UNITS) * GAP_UNIT;
    }

    private static int slot(long hash, int side) {
        return ((int) (hash >>> Integer.SIZE) ^ side) & (SLOTS - 1);
    }
}
