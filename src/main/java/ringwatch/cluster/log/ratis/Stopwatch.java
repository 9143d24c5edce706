package ringwatch.cluster.log.ratis;

import java.time.Duration;

/** Time on the monotonic clock since it was made or last reset. Owned by one thread. */
final class Stopwatch {
    private long startNanos = System.nanoTime();

    void reset() {
        startNanos = System.nanoTime();
    }

    boolean passed(Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }
}
