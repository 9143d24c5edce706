package ringwatch.tools.export;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** An outage of either side, or a rival exporter. Whatever it cut short, starting again from the target's bookmark is right. */
final class Setback extends RuntimeException {
    private final Duration pause;

    Setback(String message) {
        this(message, Duration.ofSeconds(2));
    }

    private Setback(String message, Duration pause) {
        super(message);
        this.pause = pause;
    }

    /** The pause is long and uneven, or two exporters could each oust the other before its first write, for ever. */
    static Setback byRival(String message) {
        return new Setback(
                message, Duration.ofMillis(ThreadLocalRandom.current().nextLong(10_000, 30_000)));
    }

    Duration pause() {
        return pause;
    }
}
