package ringwatch.base.loop;

import java.util.concurrent.Executor;

/** Runs tasks one at a time, and so owns a piece of state. A task that throws stops the node. */
public interface Loop extends Executor {
    /** From any thread. Tasks run in the order given. Whoever calls it bounds how many are waiting. */
    @Override
    void execute(Runnable task);

    /** The same, for a task that can wait 2 ms if that spares a busy loop a wake-up. It keeps its place in the order. */
    default void executeSoon(Runnable task) {
        execute(task);
    }

    /** From any thread. Runs the task once, no sooner than the delay. */
    void after(long delayNanos, Runnable task);

    /** This machine's monotonic clock. */
    long nowNanos();

    /** From any thread, and cheap: how long the oldest task that has not started has been waiting, or 0 if none waits. */
    long queueDelayNanos();

    /** The same, or how long the running task has taken if that is more. A loop with no queue may yet be in a long task. */
    default long heldUpNanos() {
        return queueDelayNanos();
    }

    default void every(long periodNanos, Runnable task) {
        after(periodNanos, () -> {
            task.run();
            every(periodNanos, task);
        });
    }
}
