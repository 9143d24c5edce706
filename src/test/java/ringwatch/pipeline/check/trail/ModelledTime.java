package ringwatch.pipeline.check.trail;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * The time that one check would take on busy small machines, in milliseconds from its transfer's arrival. A round trip takes
 * about 5, and the slowest of a dozen about 13. It is a model, for comparing designs.
 */
final class ModelledTime {
    private static final double ROUND_TRIP = 5;
    private static final double ROUND_TRIP_SIGMA = 0.55;
    private static final double TICK = 5;
    private static final double URGENT_AGE = 15;

    /** One answer in so many comes only by a hedge. */
    private static final int HEDGED_ONE_IN = 200;

    private static final double HEDGE = 18;

    /** A job that is this old hedges after the next time. */
    private static final double OLD_AGE = Integer.getInteger("oldMillis", 45);

    private static final double EARLY_HEDGE = 6.5;
    private static final double ANSWER_PER_PROBE = 0.003;
    private static final double ABSORB_PER_PROBE = 0.002;
    private static final double ABSORB_PER_EDGE = 0.0006;

    /** {@code rounds} answers had to come, one after another, before this could. */
    private record Event(double at, int rounds, Runnable task) {}

    final double savedAt;
    final double announcedAt;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::at));

    /** Some moments are slower than others, for all that a check does. */
    private final double slowness;

    private double now;
    private double jobBeganAt;
    private int rounds;

    ModelledTime(long seed) {
        random = new SplittableRandom(seed);
        slowness = spread(0.25);
        savedAt = 1 + 15 * slowness * spread(0.2);
        announcedAt = savedAt + 16 * slowness * spread(0.2);
    }

    double now() {
        return now;
    }

    int rounds() {
        return rounds;
    }

    /** The task's questions belong to a new job, which is not yet urgent. */
    void beginJobAt(double at, Runnable task) {
        at(at, () -> {
            jobBeganAt = now;
            task.run();
        });
    }

    void at(double at, Runnable task) {
        events.add(new Event(at, 0, task));
    }

    void afterRoundTrip(int probes, Runnable task) {
        double ticks = now - jobBeganAt > URGENT_AGE ? 0 : random.nextDouble(TICK) + random.nextDouble(TICK);
        double first = random.nextInt(HEDGED_ONE_IN) == 0 ? Double.MAX_VALUE : ticks + trip(probes);
        double second = (now - jobBeganAt > OLD_AGE ? EARLY_HEDGE : HEDGE) + trip(probes);
        events.add(new Event(now + Math.min(first, second), rounds + 1, task));
    }

    void absorb(int probes, int edges) {
        now += slowness * (probes * ABSORB_PER_PROBE + edges * ABSORB_PER_EDGE);
    }

    void runAll() {
        for (var event = events.poll(); event != null; event = events.poll()) {
            now = Math.max(now, event.at);
            rounds = Math.max(rounds, event.rounds);
            event.task.run();
        }
    }

    private double trip(int probes) {
        return slowness * (ROUND_TRIP * spread(ROUND_TRIP_SIGMA) + probes * ANSWER_PER_PROBE);
    }

    private double spread(double sigma) {
        return Math.exp(sigma * random.nextGaussian());
    }
}
