package ringwatch.node.machine;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;

/** A loop on a thread of its own. Handing it a task takes no lock, and no system call unless it sleeps. */
final class ThreadLoop implements Loop {
    private record Task(Runnable work, long queuedNanos) {}

    private record Timer(Runnable work, long dueNanos, long order) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueNanos != other.dueNanos
                    ? Long.signum(dueNanos - other.dueNanos)
                    : Long.compare(order, other.order);
        }
    }

    /** {@code busyNanos} counts up to {@code sinceNanos}, when it last woke. */
    private record Usage(long wakeUps, long busyNanos, long sinceNanos, boolean awake) {}

    private final Thread thread;
    private final Consumer<Throwable> onFailure;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean asleep = new AtomicBoolean();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile boolean stopped;

    // Owned by the thread.
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long timersSet;

    /** Written by the thread alone. */
    private volatile Usage usage = new Usage(0, 0, System.nanoTime(), true);

    /** When the running task began, or 0 if none runs. Written by the thread alone. */
    private volatile long begunNanos;

    private ThreadLoop(String name, Consumer<Throwable> onFailure) {
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
        this.onFailure = onFailure;
    }

    static ThreadLoop started(String name, Consumer<Throwable> onFailure) {
        var loop = new ThreadLoop(name, onFailure);
        loop.thread.start();
        return loop;
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            tasks.add(new Task(task, System.nanoTime()));
            if (asleep.get() && asleep.compareAndSet(true, false)) {
                LockSupport.unpark(thread);
            }
        }
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        long dueNanos = System.nanoTime() + delayNanos;
        if (Thread.currentThread().equals(thread)) {
            timers.add(new Timer(task, dueNanos, timersSet++));
        } else {
            execute(() -> timers.add(new Timer(task, dueNanos, timersSet++)));
        }
    }

    @Override
    public long nowNanos() {
        return System.nanoTime();
    }

    @Override
    public long queueDelayNanos() {
        var oldest = tasks.peek();
        return oldest == null ? 0 : System.nanoTime() - oldest.queuedNanos;
    }

    @Override
    public long heldUpNanos() {
        long begun = begunNanos;
        return Math.max(queueDelayNanos(), begun == 0 ? 0 : System.nanoTime() - begun);
    }

    String name() {
        return thread.getName();
    }

    long wakeUps() {
        return usage.wakeUps;
    }

    long busyNanos() {
        var last = usage;
        return last.busyNanos + (last.awake ? System.nanoTime() - last.sinceNanos : 0);
    }

    /** No further task starts. */
    void stop() {
        stopped = true;
        LockSupport.unpark(thread);
    }

    void awaitStopped() {
        ended.join();
    }

    /** The state that a failed task leaves cannot be trusted, so nothing runs after it. */
    private void run() {
        try {
            while (!stopped) {
                var work = next();
                if (work != null) {
                    begunNanos = System.nanoTime();
                    work.run();
                    begunNanos = 0;
                } else {
                    sleep();
                }
            }
        } catch (Throwable failure) {
            stopped = true;
            onFailure.accept(failure);
        } finally {
            ended.complete(true);
        }
    }

    /** Whichever has been runnable for longest, so that neither tasks nor timers starve. */
    private @Nullable Runnable next() {
        var task = tasks.peek();
        var timer = timers.peek();
        if (timer != null && timer.dueNanos - (task != null ? task.queuedNanos : System.nanoTime()) <= 0) {
            return timers.remove().work;
        }
        return task == null ? null : tasks.remove().work;
    }

    private void sleep() {
        asleep.set(true);
        // A task that came before the flag was up has not woken anyone.
        if (tasks.isEmpty() && !stopped) {
            usage = new Usage(wakeUps(), busyNanos(), 0, false);
            var timer = timers.peek();
            if (timer == null) {
                LockSupport.park(this);
            } else {
                LockSupport.parkNanos(this, timer.dueNanos - System.nanoTime());
            }
            usage = new Usage(wakeUps() + 1, busyNanos(), System.nanoTime(), true);
        }
        asleep.set(false);
    }
}
