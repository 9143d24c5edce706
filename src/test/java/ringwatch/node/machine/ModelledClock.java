package ringwatch.node.machine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;

/** Modelled time in steps of 5 µs. It is a timing wheel, since a modelled second has millions of events. */
final class ModelledClock implements Loop {
    private static final long STEP_NANOS = 5000;
    private static final int SLOTS = 4096;

    private final List<ArrayDeque<Runnable>> slots =
            Stream.generate(ArrayDeque<Runnable>::new).limit(SLOTS).toList();
    private long step;

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        long steps = (Math.max(0, delayNanos) + STEP_NANOS / 2) / STEP_NANOS;
        if (steps < SLOTS) {
            slot(step + steps).add(task);
        } else {
            slot(step + SLOTS - 1).add(() -> after(delayNanos - (SLOTS - 1) * STEP_NANOS, task));
        }
    }

    @Override
    public long nowNanos() {
        return step * STEP_NANOS;
    }

    @Override
    public long queueDelayNanos() {
        return 0;
    }

    void runFor(long nanos) {
        for (long end = step + nanos / STEP_NANOS; step < end; step++) {
            var due = slot(step);
            while (!due.isEmpty()) {
                due.remove().run();
            }
        }
    }

    private ArrayDeque<Runnable> slot(long at) {
        return slots.get((int) (at % SLOTS));
    }
}
