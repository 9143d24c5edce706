package ringwatch.sim;

import java.util.ArrayDeque;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;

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
    private boolean isInTask;
    private boolean isHung;

    SimulatedLoop(String name, Scheduler scheduler, SimulatedMachine machine) {
        this.name = name;
        this.scheduler = scheduler;
        this.machine = machine;
    }

    @Override
    public void execute(Runnable task) {
        machine.pass(CrashPoint.BEFORE_HANDING_ON);
        if (machine.lateNanos() > 0) {
            after(machine.lateNanos(), task);
        } else {
            tasks.add(new Task(task, scheduler.now()));
            wake();
        }
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        scheduler.after(delayNanos, () -> deliver(task));
    }

    /** A task sees the time that it has spent so far, so that it can time its own work. */
    @Override
    public long nowNanos() {
        return machine.monotonicNanos() + (isInTask ? Math.max(0, busyUntilNanos - scheduler.now()) : 0);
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
        var processor = machine.processor();
        long crowdedNanos = (long) (nanos * processor.crowding.getAsDouble());
        busyUntilNanos = processor.endOf(Math.max(busyUntilNanos, scheduler.now()), crowdedNanos);
    }

    boolean isBusy() {
        return busyUntilNanos > scheduler.now();
    }

    void setHung(boolean isHung) {
        this.isHung = isHung;
        wake();
    }

    void wake() {
        if (!hasTurn && !isHung && !tasks.isEmpty()) {
            hasTurn = true;
            long most = scheduler.chance(HICCUP_CHANCE) ? HICCUP_NANOS : MOST_WAIT_NANOS;
            long freeNanos = Math.max(busyUntilNanos, scheduler.now());
            scheduler.at(machine.processor().endOf(freeNanos, scheduler.between(1, most)), turn);
        }
    }

    private void takeTurn() {
        if (machine.isRunning()
                && !isHung
                && busyUntilNanos <= scheduler.now()
                && machine.processor().endOf(scheduler.now(), 0) == scheduler.now()) {
            hasTurn = true;
            isInTask = true;
            machine.run(this, tasks.remove().work);
            isInTask = false;
        }
        hasTurn = false;
        if (machine.isRunning()) {
            wake();
        }
    }
}
