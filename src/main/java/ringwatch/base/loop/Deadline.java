package ringwatch.base.loop;

import java.time.Duration;

/**
 * How long a cluster may take over a transfer. Every limit after which a node gives up, with a timeout or a refusal, is stated for
 * the usual deadline, and grows by as much as the deadline does. So the limits keep their order, and a cluster sits out any stall
 * that is shorter than its deadline.
 */
public record Deadline(long extraNanos) {
    public static final Duration SHORTEST = Duration.ofMillis(150);

    /** With all its limits added up, a request still ends before a client takes its connection for stuck. */
    public static final Duration LONGEST = Duration.ofSeconds(10);

    public static final Deadline USUAL = of(SHORTEST);

    private static final Duration TIME_FOR_COLD_CODE = Duration.ofSeconds(5);

    public static Deadline of(Duration length) {
        if (length.compareTo(SHORTEST) < 0 || length.compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException(
                    "The deadline must be " + SHORTEST + " to " + LONGEST + ", not " + length);
        }
        return new Deadline(length.minus(SHORTEST).toNanos());
    }

    /** Whether code that the JVM has not compiled yet would miss it. */
    public boolean needsWarmCode() {
        return length().compareTo(TIME_FOR_COLD_CODE) < 0;
    }

    public Duration length() {
        return SHORTEST.plusNanos(extraNanos);
    }

    /** The limit that is so long under the usual deadline. */
    public long stretch(long usualNanos) {
        return usualNanos + extraNanos;
    }
}
