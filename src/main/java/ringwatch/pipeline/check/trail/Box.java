package ringwatch.pipeline.check.trail;

import org.jspecify.annotations.Nullable;

/** A summary of open trails of one stage and length: the hull of their next legs' ranges, and the accounts they all visit. */
final class Box {
    final Trail.Stage stage;
    final int legs;
    long minAmount = Long.MAX_VALUE;
    long maxAmount;
    long cursor = Long.MAX_VALUE;

    /** The earliest trail time of their last legs. */
    long time = Long.MAX_VALUE;

    private final long gateway;
    private final long[] shared;
    private int sharedCount;

    Box(Trail first, @Nullable Trail gateway) {
        this.stage = first.stage;
        this.legs = first.legs;
        this.gateway = accountOf(gateway);
        this.shared = new long[legs];
        for (var step = first; step.legs > 0; step = step.shorter()) {
            shared[sharedCount++] = step.account;
        }
    }

    boolean isFor(Trail trail, @Nullable Trail through) {
        return trail.legs == legs && trail.stage == stage && accountOf(through) == gateway;
    }

    void add(Trail trail) {
        minAmount = Math.min(minAmount, trail.minAmount);
        maxAmount = Math.max(maxAmount, trail.maxAmount);
        cursor = Math.min(cursor, trail.cursor);
        time = Math.min(time, trail.time);
        for (int i = sharedCount - 1; i >= 0; i--) {
            if (!trail.visits(shared[i])) {
                shared[i] = shared[--sharedCount];
            }
        }
    }

    /** Whether the trail has an account in common with every trail of the box. */
    boolean isBlockedBy(Trail trail) {
        for (int i = 0; i < sharedCount; i++) {
            if (trail.visits(shared[i])) {
                return true;
            }
        }
        return false;
    }

    /** Grouping only makes boxes tighter, so it does no harm if an account's key is 0 too. */
    private static long accountOf(@Nullable Trail gateway) {
        return gateway == null ? 0 : gateway.account;
    }
}
