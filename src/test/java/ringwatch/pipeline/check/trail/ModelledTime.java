package ringwatch.pipeline.check.trail;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The clock of {@link SearchBenchmark}, in milliseconds, and the budgets that one node's checks share. */
final class ModelledTime {
    /** As a courier's, which goes to the checks with the least slack. It is counted in questions, of which a message has about 1.3. */
    final class Allowance {
        private static final double MOST_SLACK = 80;

        private final double perMilli;
        private final double mostSaved;
        private double paidAt;

        private Allowance(double perMilli, double savedMillis) {
            this.perMilli = perMilli;
            this.mostSaved = savedMillis;
        }

        boolean covers(double slack) {
            return slack < MOST_SLACK * (1 - Math.max(0, paidAt - now) / mostSaved);
        }

        void spend() {
            paidAt = Math.max(paidAt, now) + 1 / perMilli;
        }
    }

    private static final double URGENT_FOR_A_CHECK = 0.65;
    private static final double EARLY_HEDGES_FOR_A_CHECK = 0.12;

    private record Event(double at, long number, Runnable task) {}

    final Allowance urgency;
    final Allowance earlyHedges;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::at).thenComparingLong(Event::number));
    private long count;
    private double now;

    ModelledTime(double checksPerMilli) {
        urgency = new Allowance(URGENT_FOR_A_CHECK * checksPerMilli, 400);
        earlyHedges = new Allowance(EARLY_HEDGES_FOR_A_CHECK * checksPerMilli, 600);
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
