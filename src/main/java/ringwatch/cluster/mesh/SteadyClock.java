package ringwatch.cluster.mesh;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A wall clock that follows a step forward only once that has lasted as long as it is large, or an hour. Until then it goes by the
 * monotonic clock. So a wrong step that is taken back in time moves no stamp. A step back, and the way forward again, are followed at
 * once, since stamps recover from being behind. Any thread may call.
 */
public final class SteadyClock implements LongSupplier {
    private static final Logger LOG = LoggerFactory.getLogger(SteadyClock.class);
    private static final long LONGEST_DOUBT_MICROS = HOURS.toMicros(1);
    private static final long NOTABLE_MICROS = SECONDS.toMicros(1);

    private final LongSupplier wallMicros;
    private final LongSupplier monotonicNanos;
    private final long startNanos;

    /** The most that the wall clock is believed to lead the time since the start. */
    private long believedLead;

    /** It has led by at least this much since {@link #sinceMicros}. */
    private long lastingLead;

    private long sinceMicros;
    private long lastLead;

    public SteadyClock(LongSupplier wallMicros, LongSupplier monotonicNanos) {
        this.wallMicros = wallMicros;
        this.monotonicNanos = monotonicNanos;
        startNanos = monotonicNanos.getAsLong();
        believedLead = wallMicros.getAsLong();
        lastingLead = believedLead;
        lastLead = believedLead;
    }

    @Override
    public synchronized long getAsLong() {
        long elapsed = NANOSECONDS.toMicros(monotonicNanos.getAsLong() - startNanos);
        long lead = wallMicros.getAsLong() - elapsed;
        if (lead - Math.max(lastLead, believedLead) > NOTABLE_MICROS) {
            LOG.warn(
                    "The clock has stepped {} s forward. Stamps follow only if that lasts as long, or an hour."
                            + " If the step is wrong, set the clock right before then, and before restarting this node",
                    MICROSECONDS.toSeconds(lead - believedLead));
        }
        lastLead = lead;
        if (lastingLead <= believedLead) {
            lastingLead = lead;
            sinceMicros = elapsed;
        } else {
            lastingLead = Math.min(lastingLead, lead);
            if (elapsed - sinceMicros >= Math.min(lastingLead - believedLead, LONGEST_DOUBT_MICROS)) {
                believedLead = Math.max(believedLead, lastingLead);
            }
        }
        return elapsed + Math.min(lead, believedLead);
    }
}
