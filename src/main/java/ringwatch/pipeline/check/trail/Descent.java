package ringwatch.pipeline.check.trail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Rules;

/**
 * Explores trails of one heading longest first, in bounded memory. Trails of one length are only made when none that long
 * is waiting, so only one round's worth of each length waits, beyond those it started with. When it remembers too many
 * it forgets the quiet accounts, which are cheap to explore again. That costs time, never an answer.
 */
final class Descent {
    private static final int FIRST_BUDGET = 128;

    private final List<ArrayDeque<Trail>> byLegs =
            Stream.generate(ArrayDeque<Trail>::new).limit(Rules.MAX_LEGS).toList();
    private final Arrivals arrivals;
    private final long maxTrails;
    private int budget = FIRST_BUDGET;

    Descent(List<Trail> starts, Arrivals arrivals, long maxTrails) {
        this.arrivals = arrivals;
        this.maxTrails = maxTrails;
        starts.forEach(trail -> byLegs.get(trail.legs).add(trail));
    }

    /** Takes from the list the trails that are not needed. */
    void admit(List<Trail> trails) {
        if (arrivals.size() > maxTrails) {
            arrivals.forgetAllBut(maxTrails / 2);
        }
        arrivals.admit(trails);
        trails.forEach(trail -> byLegs.get(trail.legs).add(trail));
    }

    long workLeft() {
        return byLegs.stream()
                .flatMap(ArrayDeque::stream)
                .filter(Trail::isOpen)
                .mapToLong(Probe::workLeft)
                .sum();
    }

    boolean isExhausted() {
        return byLegs.stream().allMatch(ArrayDeque::isEmpty);
    }

    /** Trails stay until they close, or {@code worthwhile} turns them down. */
    List<Probe> nextRound(int mostWork, Predicate<Trail> worthwhile) {
        var round = new ArrayList<Probe>();
        for (int legs = byLegs.size() - 1; legs >= 0 && round.isEmpty(); legs--) {
            var waiting = byLegs.get(legs);
            for (long left = Math.min(budget, mostWork); left > 0 && !waiting.isEmpty(); ) {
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
