package ringwatch.pipeline.check.trail;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * The time of one node among busy small machines, in milliseconds. A round trip takes about 6, and the slowest of a dozen about 16. It
 * has no queues. It is a model, for comparing designs.
 */
final class ModelledTime {
    private static final double ROUND_TRIP = 6;
    private static final double ROUND_TRIP_SIGMA = 0.55;
    private static final double TRIP_THROUGH_LOG = 15;
    private static final double TICK = 8;
    private static final double URGENT_AGE = 30;

    /** One answer in so many comes only by a hedge. */
    private static final int HEDGED_ONE_IN = 200;

    private static final double HEDGE = 18;

    /** A job that is this old hedges after the next time. */
    private static final double OLD_AGE = 35;

    private static final double EARLY_HEDGE = 6.5;
    private static final double ANSWER_PER_PROBE = 0.003;
    private static final double ABSORB_PER_PROBE = 0.002;
    private static final double ABSORB_PER_EDGE = 0.0006;

    private record Event(double at, long number, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::at).thenComparingLong(Event::number));
    private long count;
    private double now;

    /** Some moments are slower than others, for all that one piece of work does in them. */
    static final class Luck {
        private final SplittableRandom random;
        private final double slowness;

        Luck(long seed) {
            random = new SplittableRandom(seed);
            slowness = spread(0.25);
        }

        double tripThroughLog() {
            return TRIP_THROUGH_LOG * slowness * spread(0.2);
        }

        /** For a question of a job of this age. A young one waits for a tick each way. */
        double roundTrip(double age, int probes) {
            double ticks = isUrgent(age) ? 0 : random.nextDouble(TICK) + random.nextDouble(TICK);
            double first = random.nextInt(HEDGED_ONE_IN) == 0 ? Double.MAX_VALUE : ticks + trip(probes);
            return Math.min(first, (age > OLD_AGE ? EARLY_HEDGE : HEDGE) + trip(probes));
        }

        double absorbing(int probes, int edges) {
            return slowness * (probes * ABSORB_PER_PROBE + edges * ABSORB_PER_EDGE);
        }

        private double trip(int probes) {
            return slowness * (ROUND_TRIP * spread(ROUND_TRIP_SIGMA) + probes * ANSWER_PER_PROBE);
        }

        private double spread(double sigma) {
            return Math.exp(sigma * random.nextGaussian());
        }
    }

    static boolean isUrgent(double age) {
        return age > URGENT_AGE;
    }

    double now() {
        return now;
    }

    void at(double at, Runnable task) {
        events.add(new Event(at, count++, task));
    }

    void runUntil(double end) {
        while (!events.isEmpty() && events.element().at <= end) {
            var event = events.remove();
            now = Math.max(now, event.at);
            event.task.run();
        }
    }
}
