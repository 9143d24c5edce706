package ringwatch.store.disk;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Holds a thread's work to a third of its time, in turns of a few milliseconds, so that no check queues long behind it.
 * A lower priority would do that too, but a thread that is kept waiting holds up each pause of the collector.
 */
final class DutyCycle {
    private static final ScopedValue<DutyCycle> KEPT = ScopedValue.newInstance();
    private static final long TURN_NANOS = 1_000_000;
    private static final int REST_PER_WORK = 2;

    /** A turn that took long was waiting for the disk or for a core, and has had its rest. */
    private static final long LONGEST_REST_NANOS = 10_000_000;

    private final BooleanSupplier hasTime;
    private long turnBeganNanos = System.nanoTime();

    private DutyCycle(BooleanSupplier hasTime) {
        this.hasTime = hasTime;
    }

    /** The work rests where it calls {@link #breathe}, unless there is no time for that. */
    static void keep(BooleanSupplier hasTime, Runnable work) {
        ScopedValue.where(KEPT, new DutyCycle(hasTime)).run(work);
    }

    /** Does nothing outside {@link #keep}. */
    static void breathe() {
        if (KEPT.isBound()) {
            KEPT.get().restIfDue();
        }
    }

    private void restIfDue() {
        long workedNanos = System.nanoTime() - turnBeganNanos;
        if (workedNanos >= TURN_NANOS) {
            if (hasTime.getAsBoolean()) {
                LockSupport.parkNanos(Math.min(REST_PER_WORK * workedNanos, LONGEST_REST_NANOS));
            }
            turnBeganNanos = System.nanoTime();
        }
    }
}
