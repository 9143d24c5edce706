package ringwatch.node.machine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;

/** A virtual machine of four cores among busy neighbours, in modelled time. Its host takes each core away for moments at random. */
final class ModelledMachine {
    private static final int CORES = 4;
    private static final double WAKE_UP_MICROS = 12;
    private static final double THEFT_NANOS = 0.7e6;
    private static final double THEFT_SIGMA = 1;

    /** The share of the time for which the host takes each core. */
    double stolenShare;

    long busyNanos;

    private final Loop clock;
    private final SplittableRandom random;
    private final double slowness;
    private final List<Core> cores = Stream.generate(Core::new).limit(CORES).toList();
    private long pausedUntilNanos;
    private long spentNanos;

    ModelledMachine(Loop clock, SplittableRandom random, double slowness) {
        this.clock = clock;
        this.random = random;
        this.slowness = slowness;
    }

    /** The running task takes so much longer. */
    void spend(double micros) {
        spentNanos += (long) (1000 * micros * slowness);
    }

    void pause(long nanos) {
        pausedUntilNanos = clock.nowNanos() + nanos;
    }

    Loop thread() {
        return new ModelledThread();
    }

    /** With a mean of 1. */
    static double logNormal(SplittableRandom random, double sigma) {
        return Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    private record Task(Runnable work, long queuedNanos) {}

    private final class ModelledThread implements Loop {
        final ArrayDeque<Task> tasks = new ArrayDeque<>();
        boolean isAwake;
        boolean isWaking;

        @Override
        public void execute(Runnable task) {
            tasks.add(new Task(task, nowNanos()));
            if (!isAwake) {
                isAwake = true;
                isWaking = true;
                leastBusyCore().add(this);
            }
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            clock.after(delayNanos, () -> execute(task));
        }

        @Override
        public long nowNanos() {
            return clock.nowNanos();
        }

        @Override
        public long queueDelayNanos() {
            return tasks.isEmpty() ? 0 : nowNanos() - tasks.element().queuedNanos;
        }
    }

    /** Of two. The guest does not know which of them the host has taken. */
    private Core leastBusyCore() {
        var one = cores.get(random.nextInt(CORES));
        var other = cores.get(random.nextInt(CORES));
        return other.threads.size() < one.threads.size() ? other : one;
    }

    private final class Core {
        /** The first is running. */
        final ArrayDeque<ModelledThread> threads = new ArrayDeque<>();

        void add(ModelledThread thread) {
            threads.add(thread);
            if (threads.size() == 1) {
                // A theft that is met at a random moment is one of the longer ones.
                double restNanos = random.nextDouble() * theftNanos() * Math.exp(THEFT_SIGMA * THEFT_SIGMA);
                clock.after(random.nextDouble() < stolenShare ? (long) restNanos : 0, this::runTask);
            }
        }

        private void runTask() {
            if (pausedUntilNanos > clock.nowNanos()) {
                clock.after(pausedUntilNanos - clock.nowNanos(), this::runTask);
                return;
            }
            var thread = threads.element();
            spentNanos = 0;
            spend(thread.isWaking ? WAKE_UP_MICROS : 1);
            thread.isWaking = false;
            thread.tasks.remove().work.run();
            busyNanos += spentNanos;
            clock.after(withThefts(spentNanos), this::endTask);
        }

        private void endTask() {
            var thread = threads.remove();
            thread.isAwake = !thread.tasks.isEmpty();
            boolean staysHere = thread.isAwake && (threads.isEmpty() || random.nextInt(4) > 0);
            if (staysHere) {
                threads.addFirst(thread);
            } else if (thread.isAwake) {
                leastBusyCore().add(thread);
            }
            if (!threads.isEmpty()) {
                runTask();
            }
        }

        private long withThefts(long workNanos) {
            double betweenNanos = THEFT_NANOS * (1 - stolenShare) / stolenShare;
            double nanos = (double) workNanos;
            for (double at = betweenNanos * random.nextExponential();
                    at < (double) workNanos;
                    at += betweenNanos * random.nextExponential()) {
                nanos += theftNanos();
            }
            return (long) nanos;
        }

        private double theftNanos() {
            return THEFT_NANOS * logNormal(random, THEFT_SIGMA);
        }
    }
}
