package ringwatch.check.trail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.model.Rules;

/**
 * Schedules trails longest first. Trails of one length are only made when none that long is waiting, so it never holds
 * more than one round's worth of each length, beyond those it started with.
 */
final class Descent {
    private static final int FIRST_BUDGET = 128;

    private final List<ArrayDeque<Trail>> byLegs =
            Stream.generate(ArrayDeque<Trail>::new).limit(Rules.MAX_LEGS).toList();
    private int budget = FIRST_BUDGET;

    void add(Trail trail) {
        byLegs.get(trail.legs).add(trail);
    }

    /** Trails stay until they close, or {@code worthwhile} turns them down. */
    List<Probe> nextRound(Predicate<Trail> worthwhile) {
        var round = new ArrayList<Probe>();
        for (int legs = byLegs.size() - 1; legs >= 0 && round.isEmpty(); legs--) {
            var waiting = byLegs.get(legs);
            for (long left = budget; left > 0 && !waiting.isEmpty(); ) {
                var trail = waiting.remove();
                if (trail.isOpen() && worthwhile.test(trail)) {
                    round.add(Probe.of(trail, left));
                    left -= round.getLast().likelyWork();
                }
            }
            round.forEach(probe -> waiting.add(probe.trail()));
        }
        budget = Math.min(2 * budget, Probe.MAX_ROUND_WORK);
        return round;
    }
}
