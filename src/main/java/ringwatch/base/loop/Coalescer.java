package ringwatch.base.loop;

import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a task once for any number of requests, and no more often than a gap allows. This is how work forms batches. */
public final class Coalescer {
    private final Loop loop;
    private final long gapNanos;
    private final Runnable task;
    private final AtomicBoolean requested = new AtomicBoolean();
    private volatile long lastRunNanos;

    public Coalescer(Loop loop, long gapNanos, Runnable task) {
        this.loop = loop;
        this.gapNanos = gapNanos;
        this.task = task;
        this.lastRunNanos = loop.nowNanos() - gapNanos;
    }

    /** From any thread. The task will start after this call. */
    public void request() {
        if (requested.get() || !requested.compareAndSet(false, true)) {
            return;
        }
        long waitNanos = lastRunNanos + gapNanos - loop.nowNanos();
        if (waitNanos > 0) {
            loop.after(waitNanos, this::run);
        } else {
            loop.execute(this::run);
        }
    }

    private void run() {
        lastRunNanos = loop.nowNanos();
        requested.set(false);
        task.run();
    }
}
