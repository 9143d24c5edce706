package ringwatch.loop;

import java.util.concurrent.Executor;

/** Runs tasks one at a time, and so owns a piece of state. A task that throws stops the node. */
public interface Loop extends Executor {
    /** From any thread. Tasks run in the order given. Whoever calls it bounds how many are waiting. */
    @Override
    void execute(Runnable task);

    /** From any thread. Runs the task once, no sooner than the delay. */
    void after(long delayNanos, Runnable task);

    /** This machine's monotonic clock. */
    long nowNanos();

    default void every(long periodNanos, Runnable task) {
        after(periodNanos, () -> {
            task.run();
            every(periodNanos, task);
        });
    }
}
