package ringwatch.base.loop;

import java.util.concurrent.TimeUnit;

/** Durations in the unit of the loops' clock. */
public final class Nanos {
    private Nanos() {}

    public static long micros(long micros) {
        return TimeUnit.MICROSECONDS.toNanos(micros);
    }

    public static long millis(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    public static long seconds(long seconds) {
        return TimeUnit.SECONDS.toNanos(seconds);
    }
}
