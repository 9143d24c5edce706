package ringwatch.sim;

import java.util.ArrayDeque;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/** One thread of a process. Each task starts after a random wait, so the seed decides how the loops interleave. */
final class SimulatedLoop implements Loop {
    private static final long MOST_WAIT_NANOS = Nanos.micros(40);
    private static final long HICCUP_NANOS = Nanos.millis(4);
    private static final double HICCUP_CHANCE = 0.002;

    private record Task(Runnable work, long queuedNanos) {}

    final String name;
    private final Scheduler scheduler;
    private final SimulatedMachine machine;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final Runnable turn = this::takeTurn;
    private long busyUntilNanos;
    private boolean hasTurn;

    SimulatedLoop(String name, Scheduler scheduler, SimulatedMachine machine) {
        this.name = name;
        this.scheduler = scheduler;
        this.machine = machine;
    }

    @Override
    public void execute(Runnable task) {
        machine.pass(CrashPoint.BEFORE_HANDING_ON);
        tasks.add(new Task(task, scheduler.now()));
        wake();
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        scheduler.after(delayNanos, () -> deliver(task));
    }

    @Override
    public long nowNanos() {
        return machine.monotonicNanos();
    }

    @Override
    public long queueDelayNanos() {
        return tasks.isEmpty() ? 0 : scheduler.now() - tasks.element().queuedNanos;
    }

    /** From outside the process: runs the task at once if this loop is free. */
    void deliver(Runnable task) {
        if (machine.isAlive()) {
            tasks.add(new Task(task, scheduler.now()));
            if (!hasTurn) {
                takeTurn();
            }
        }
    }

    void occupy(long nanos) {
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.now()) + nanos;
    }

    /** Like {@link #occupy}, but a starved processor takes longer over it. */
    void compute(long nanos) {
        busyUntilNanos = machine.processor().endOf(Math.max(busyUntilNanos, scheduler.now()), nanos);
    }

    void wake() {
        if (!hasTurn && !tasks.isEmpty()) {
            hasTurn = true;
            long most = scheduler.chance(HICCUP_CHANCE) ? HICCUP_NANOS : MOST_WAIT_NANOS;
            long freeNanos = Math.max(busyUntilNanos, scheduler.now());
            scheduler.at(machine.processor().endOf(freeNanos, scheduler.between(1, most)), turn);
        }
    }

    private void takeTurn() {
        if (machine.isRunning()
                && busyUntilNanos <= scheduler.now()
                && machine.processor().endOf(scheduler.now(), 0) == scheduler.now()) {
            hasTurn = true;
            machine.run(this, tasks.remove().work);
        }
        hasTurn = false;
        if (machine.isRunning()) {
            wake();
        }
    }
}
