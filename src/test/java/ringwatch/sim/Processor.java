package ringwatch.sim;

import java.util.function.DoubleSupplier;
import ringwatch.base.loop.Nanos;

/**
 * When a host gets to compute. A starved one runs for its share of each period and stands still for the rest, as a virtual
 * machine does among busy neighbours. So its work takes longer, and even a little work may wait.
 */
final class Processor {
    private static final long PERIOD_NANOS = Nanos.millis(15);

    private long runsNanos = PERIOD_NANOS;
    private long phaseNanos;

    /** How many times longer work takes now, because more threads compute than there are cores. */
    DoubleSupplier crowding = () -> 1;

    /** Hosts that are starved together stand still at different times. */
    void starve(double share, Scheduler scheduler) {
        runsNanos = (long) (share * PERIOD_NANOS);
        phaseNanos = scheduler.between(0, PERIOD_NANOS - 1);
    }

    void restore() {
        runsNanos = PERIOD_NANOS;
    }

    boolean isStarved() {
        return runsNanos < PERIOD_NANOS;
    }

    /** When work ends that may begin at the given time. With no work, when the host next runs. */
    long endOf(long startNanos, long workNanos) {
        long intoPeriod = (startNanos + phaseNanos) % PERIOD_NANOS;
        long run = Math.min(intoPeriod, runsNanos) + workNanos;
        return startNanos - intoPeriod + run / runsNanos * PERIOD_NANOS + run % runsNanos;
    }
}
