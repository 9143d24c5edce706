package ringwatch.sim;

import java.util.ArrayDeque;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/** One thread of a process. Each task starts after a random wait, so the seed decides how the loops interleave. */
final class SimulatedLoop implements Loop {
    private static final long MOST_WAIT_NANOS = Nanos.micros(40);
    private static final long HICCUP_NANOS = Nanos.millis(4);
    private static final double HICCUP_CHANCE = 0.002;

    final String name;
    private final Scheduler scheduler;
    private final SimulatedMachine machine;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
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
        tasks.add(task);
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

    /** From outside the process: runs the task at once if this loop is free. */
    void deliver(Runnable task) {
        if (machine.isAlive()) {
            tasks.add(task);
            if (!hasTurn) {
                takeTurn();
            }
        }
    }

    void occupy(long nanos) {
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.now()) + nanos;
    }

    void wake() {
        if (!hasTurn && !tasks.isEmpty()) {
            hasTurn = true;
            long most = scheduler.chance(HICCUP_CHANCE) ? HICCUP_NANOS : MOST_WAIT_NANOS;
            scheduler.at(Math.max(busyUntilNanos, scheduler.now()) + scheduler.between(1, most), turn);
        }
    }

    private void takeTurn() {
        if (machine.isRunning() && busyUntilNanos <= scheduler.now()) {
            hasTurn = true;
            machine.run(this, tasks.remove());
        }
        hasTurn = false;
        if (machine.isRunning()) {
            wake();
        }
    }
}
