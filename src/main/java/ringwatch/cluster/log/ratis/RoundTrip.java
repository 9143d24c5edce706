package ringwatch.cluster.log.ratis;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** How long another member takes to answer. One slow answer is only a hiccup. Owned by the loop. */
final class RoundTrip {
    private static final Duration KNOWN_FOR = Settings.CALL_TIMEOUT.multipliedBy(2);

    private final Stopwatch sinceAnswer = new Stopwatch();
    private Duration last = Duration.ZERO;
    private Duration lately = Duration.ZERO;

    void onAnswer(Duration took) {
        lately = Collections.min(List.of(last, took));
        last = took;
        sinceAnswer.reset();
    }

    /** Empty if the member has fallen silent. */
    Optional<Duration> lately() {
        return sinceAnswer.passed(KNOWN_FOR) ? Optional.empty() : Optional.of(lately);
    }
}
