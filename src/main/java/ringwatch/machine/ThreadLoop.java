package ringwatch.machine;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import ringwatch.loop.Loop;

/** A loop on a thread of its own. */
final class ThreadLoop implements Loop {
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> onFailure;
    private volatile boolean stopped;

    ThreadLoop(String name, Consumer<Throwable> onFailure) {
        this.executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Failures go to the handler instead.
    public void after(long delayNanos, Runnable task) {
        executor.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public long nowNanos() {
        return System.nanoTime();
    }

    /** No further task starts. */
    void stop() {
        stopped = true;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        executor.shutdown();
    }

    void awaitStopped() {
        executor.close();
    }

    /** The state that a failed task leaves cannot be trusted, so nothing runs after it. */
    private void run(Runnable task) {
        try {
            if (!stopped) {
                task.run();
            }
        } catch (Throwable failure) {
            stopped = true;
            onFailure.accept(failure);
        }
    }
}
