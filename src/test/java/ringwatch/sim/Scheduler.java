package ringwatch.sim;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The one clock, the one thread and the one source of chance of a run. */
final class Scheduler {
    private static final boolean TRACING = Boolean.getBoolean("trace");

    private record Due(long nanos, long order, Runnable task) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }

    final SplittableRandom random;
    private final PriorityQueue<Due> queue = new PriorityQueue<>();
    private long nowNanos;
    private long order;
    private long fingerprint;

    Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    long now() {
        return nowNanos;
    }

    void at(long nanos, Runnable task) {
        queue.add(new Due(Math.max(nanos, nowNanos), order++, task));
    }

    void after(long delayNanos, Runnable task) {
        at(nowNanos + delayNanos, task);
    }

    void every(long periodNanos, Runnable task) {
        after(periodNanos, () -> {
            task.run();
            every(periodNanos, task);
        });
    }

    void runFor(long nanos) {
        long end = nowNanos + nanos;
        while (!queue.isEmpty() && queue.element().nanos <= end) {
            var due = queue.remove();
            nowNanos = due.nanos;
            due.task.run();
        }
        nowNanos = end;
    }

    /** Looks at the condition after each step of time. Returns whether it came to hold within the limit. */
    boolean runUntil(BooleanSupplier condition, long stepNanos, long limitNanos) {
        for (long end = nowNanos + limitNanos; !condition.getAsBoolean(); runFor(stepNanos)) {
            if (nowNanos >= end) {
                return false;
            }
        }
        return true;
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    long between(long least, long most) {
        return random.nextLong(least, most + 1);
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Folds something that happened into the fingerprint. */
    void note(int hash) {
        fingerprint = (fingerprint * 31 + nowNanos) * 31 + hash;
    }

    /** Equal for two runs only if they sent the same bytes at the same times. */
    long fingerprint() {
        return fingerprint;
    }

    void trace(String what, Object detail) {
        if (TRACING) {
            System.out.printf("%10.3f ms  %s %s%n", nowNanos / 1e6, what, detail);
        }
    }
}
