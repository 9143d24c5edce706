package ringwatch.cluster.reads;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import ringwatch.base.loop.Loop;

/** The loops that wait for the disk, so that those which check and answer never do. Any thread may call. */
final class DiskReads {
    /** With more on each loop, the last would be handed back before its turn. */
    private static final int MOST_ON_A_LOOP = 64;

    private final List<Loop> loops;
    private final AtomicIntegerArray tasks;
    private final AtomicInteger longTasks = new AtomicInteger();
    private final LongAdder count = new LongAdder();

    DiskReads(List<Loop> loops) {
        this.loops = loops;
        this.tasks = new AtomicIntegerArray(loops.size());
    }

    /** Runs it on the first loop that is idle, or else on the least busy. Returns false if all have too much to do. */
    boolean offer(Runnable reading) {
        int usable = longTasks.get() > 0 ? loops.size() - 1 : loops.size();
        int least = 0;
        for (int i = 1; i < usable && tasks.get(least) > 0; i++) {
            least = tasks.get(i) < tasks.get(least) ? i : least;
        }
        return offer(least, reading);
    }

    /** The same for work that may take long. That has only the last loop, which the rest then avoids. */
    boolean offerLong(Runnable reading) {
        longTasks.incrementAndGet();
        boolean isTaken = offer(loops.size() - 1, () -> {
            reading.run();
            longTasks.decrementAndGet();
        });
        longTasks.addAndGet(isTaken ? 0 : -1);
        return isTaken;
    }

    private boolean offer(int loop, Runnable reading) {
        if (tasks.get(loop) >= MOST_ON_A_LOOP) {
            return false;
        }
        count.increment();
        tasks.incrementAndGet(loop);
        loops.get(loop).execute(() -> {
            reading.run();
            tasks.decrementAndGet(loop);
        });
        return true;
    }

    long count() {
        return count.sum();
    }
}
