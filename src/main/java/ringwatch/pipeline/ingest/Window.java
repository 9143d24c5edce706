package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/** A bound on the transfers under way, steered so that the queue delay stays at a target. Owned by the front loop. */
final class Window {
    /** Enough to keep every stage busy, and small beside the deadline. */
    static final long TARGET_NANOS = Nanos.millis(30);

    /** A step shows in the delay only after three periods or so. With less damping than that, the size would swing. */
    private static final long DAMPING_NANOS = Nanos.millis(250);

    private static final double SHARPEST_CUT = 0.7;

    private final int floor;
    private final int ceiling;
    private double size;

    Window(int floor, int ceiling) {
        this.floor = floor;
        this.ceiling = ceiling;
        this.size = floor;
    }

    int size() {
        return (int) size;
    }

    void growTo(double leastSize) {
        resize(Math.max(size, leastSize));
    }

    void resize(double newSize) {
        size = Math.clamp(newSize, floor, ceiling);
    }

    /**
     * Once a period. It grows only if it was needed. The half transfer that it gains beside the factor evens out the windows
     * of nodes that share a queue, as in TCP.
     */
    void steer(long delayNanos, boolean wasNeeded) {
        double factor = (double) (DAMPING_NANOS + TARGET_NANOS) / (double) (DAMPING_NANOS + delayNanos);
        double next = size * Math.max(SHARPEST_CUT, factor) + 0.5;
        resize(wasNeeded ? next : Math.min(size, next));
    }
}
