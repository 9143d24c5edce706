package ringwatch.node.machine;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;

/**
 * The tasks and timers of a loop, whichever thread runs them. Handing it a task takes no lock, and no system call unless it sleeps.
 * While tasks that {@link #executeSoon can wait} come thick and fast, it sleeps in <i>naps</i>, which those do not end.
 */
abstract class QueuedLoop implements Loop {
    static final long FOREVER = Long.MAX_VALUE;

    private static final long NAP_NANOS = Nanos.millis(2);

    private record Task(Runnable work, long queuedNanos, boolean canWait) {}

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

    private final String name;
    private final Consumer<Throwable> onFailure;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean asleep = new AtomicBoolean();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile boolean stopped;

    // Owned by the thread.
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long timersSet;
    private long lastPatientNanos = System.nanoTime();
    private long patientGapNanos = 2 * NAP_NANOS;
    private long napUntilNanos = System.nanoTime();

    // Written by the thread alone.
    private volatile Usage usage = new Usage(0, 0, System.nanoTime(), true);
    private volatile boolean napping;
    private volatile @Nullable Thread runner;

    /** When the running task began, or 0 if none runs. */
    private volatile long begunNanos;

    QueuedLoop(String name, Consumer<Throwable> onFailure) {
        this.name = name;
        this.onFailure = onFailure;
    }

    abstract boolean isOwnThread();

    /** From any thread, at most once for each sleep. */
    abstract void rouse();

    @Override
    public final void execute(Runnable task) {
        add(task, false);
    }

    @Override
    public final void executeSoon(Runnable task) {
        add(task, true);
    }

    @Override
    public final void after(long delayNanos, Runnable task) {
        long dueNanos = System.nanoTime() + delayNanos;
        if (isOwnThread() && begunNanos != 0) {
            timers.add(new Timer(task, dueNanos, timersSet++));
        } else {
            execute(() -> timers.add(new Timer(task, dueNanos, timersSet++)));
        }
    }

    @Override
    public final long nowNanos() {
        return System.nanoTime();
    }

    @Override
    public final long queueDelayNanos() {
        var oldest = tasks.peek();
        return oldest == null || (napping && asleep.get()) ? 0 : System.nanoTime() - oldest.queuedNanos;
    }

    @Override
    public final long heldUpNanos() {
        long begun = begunNanos;
        return Math.max(queueDelayNanos(), begun == 0 ? 0 : System.nanoTime() - begun);
    }

    final String name() {
        return name;
    }

    /** From any thread. Empty until the loop has run. */
    final StackTraceElement[] stack() {
        var own = runner;
        return own == null ? new StackTraceElement[0] : own.getStackTrace();
    }

    final long wakeUps() {
        return usage.wakeUps;
    }

    final long busyNanos() {
        var last = usage;
        return last.busyNanos + (last.awake ? System.nanoTime() - last.sinceNanos : 0);
    }

    /** No further task starts. */
    final void stop() {
        stopped = true;
        wake();
    }

    final void awaitStopped() {
        ended.join();
    }

    /**
     * Runs tasks until none is due, or until it has run for so long. Returns false once the loop has ended. The state that a failed
     * task leaves cannot be trusted, so nothing runs after it.
     */
    final boolean runFor(long turnNanos) {
        long now = System.nanoTime();
        long firstNanos = now;
        if (runner == null) {
            runner = Thread.currentThread();
        }
        try {
            while (!stopped && now - firstNanos < turnNanos) {
                var work = next(now);
                if (work == null) {
                    break;
                }
                begunNanos = now;
                work.run();
                begunNanos = 0;
                now = System.nanoTime();
            }
        } catch (Throwable failure) {
            stopped = true;
            onFailure.accept(failure);
        } finally {
            if (stopped) {
                timers.clear();
                ended.complete(true);
            }
        }
        return !ended.isDone();
    }

    /** Returns for how long the thread may sleep unless it is roused. If that is above 0, it calls {@link #onWoken} afterwards. */
    final long fallAsleep() {
        long now = System.nanoTime();
        var timer = timers.peek();
        long sleepNanos = timer == null ? FOREVER : timer.dueNanos - now;
        if (sleepNanos <= 0 || !tasks.isEmpty()) {
            return 0;
        }
        boolean naps = napUntilNanos - now > 0;
        napping = naps;
        asleep.set(true);
        // A task that came before the flag was up has not woken anyone.
        if ((!tasks.isEmpty() || stopped) && endSleep()) {
            napping = false;
            return 0;
        }
        usage = new Usage(wakeUps(), busyNanos(), 0, false);
        return naps ? Math.min(sleepNanos, napUntilNanos - now) : sleepNanos;
    }

    /** From any thread. Returns false if it is awake, or another thread has ended this sleep. */
    final boolean endSleep() {
        return asleep.get() && asleep.compareAndSet(true, false);
    }

    final void onWoken() {
        napping = false;
        usage = new Usage(wakeUps() + 1, busyNanos(), System.nanoTime(), true);
    }

    private void add(Runnable task, boolean canWait) {
        if (!stopped) {
            tasks.add(new Task(task, System.nanoTime(), canWait));
            if (!canWait || !napping) {
                wake();
            }
        }
    }

    private void wake() {
        if (endSleep()) {
            rouse();
        }
    }

    /** Whichever has been runnable for longest, so that neither tasks nor timers starve. */
    private @Nullable Runnable next(long now) {
        var task = tasks.peek();
        var timer = timers.peek();
        if (timer != null && timer.dueNanos - (task != null ? task.queuedNanos : now) <= 0) {
            return timers.remove().work;
        } else if (task != null && task.canWait) {
            onPatient(task.queuedNanos, now);
        }
        return task == null ? null : tasks.remove().work;
    }

    /** A nap in which nothing comes is one wake-up more, so it naps only while most naps would end with a task. */
    private void onPatient(long queuedNanos, long now) {
        patientGapNanos += (Math.clamp(queuedNanos - lastPatientNanos, 0, 8 * NAP_NANOS) - patientGapNanos) / 32;
        lastPatientNanos = queuedNanos;
        if (patientGapNanos < NAP_NANOS / 2) {
            napUntilNanos = now + NAP_NANOS;
        }
    }
}
