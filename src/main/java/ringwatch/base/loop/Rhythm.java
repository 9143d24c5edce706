package ringwatch.base.loop;

/** Says when work that forms batches may run again. Times are those of the machine's monotonic clock. */
@FunctionalInterface
public interface Rhythm {
    /** For work that began at the given time. */
    long nextNanos(long beganNanos);

    static Rhythm gap(long gapNanos) {
        return beganNanos -> beganNanos + gapNanos;
    }

    /** A little ahead of each multiple of a period. All processes of one machine read the same clock, and so keep the same beat. */
    static Rhythm beat(long periodNanos, long aheadNanos) {
        return beganNanos -> beganNanos + periodNanos - Math.floorMod(beganNanos + aheadNanos, periodNanos);
    }

    default Rhythm withLeastGap(long gapNanos) {
        return beganNanos -> beganNanos + Math.max(gapNanos, nextNanos(beganNanos) - beganNanos);
    }
}
