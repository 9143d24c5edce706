package ringwatch.tools.archive;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import ringwatch.base.loop.Loop;

/** A loop for as long as a command runs. A task that throws ends the command. */
final class CommandLoop implements Loop, AutoCloseable {
    final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        var _ = thread.schedule(() -> run(task), delayNanos, NANOSECONDS);
    }

    @Override
    public long nowNanos() {
        return System.nanoTime();
    }

    @Override
    public long queueDelayNanos() {
        return thread.getQueue().peek() instanceof Delayed next ? Math.max(0, -next.getDelay(NANOSECONDS)) : 0;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void run(Runnable task) {
        try {
            if (!exitStatus.isDone()) {
                task.run();
            }
        } catch (RuntimeException | Error failure) {
            exitStatus.completeExceptionally(failure);
        }
    }
}
