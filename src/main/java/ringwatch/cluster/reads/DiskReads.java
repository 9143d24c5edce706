package ringwatch.cluster.reads;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import ringwatch.base.loop.Loop;

/** The loops that wait for the disk, so that those which check and answer never do. Any thread may call. */
final class DiskReads {
    /** With more on each loop, the last would be handed back before its turn. */
    private static final int MOST_ON_A_LOOP = 64;

    private final List<Loop> loops;
    private final AtomicIntegerArray tasks;
    private final LongAdder count = new LongAdder();

    DiskReads(List<Loop> loops) {
        this.loops = loops;
        this.tasks = new AtomicIntegerArray(loops.size());
    }

    /** Runs it on the first loop that is idle, or else on the least busy. Returns false if all have too much to do. */
    boolean offer(Runnable reading) {
        int least = 0;
        for (int i = 1; i < loops.size() && tasks.get(least) > 0; i++) {
            least = tasks.get(i) < tasks.get(least) ? i : least;
        }
        if (tasks.get(least) >= MOST_ON_A_LOOP) {
            return false;
        }
        int chosen = least;
        count.increment();
        tasks.incrementAndGet(chosen);
        loops.get(chosen).execute(() -> {
            reading.run();
            tasks.decrementAndGet(chosen);
        });
        return true;
    }

    long count() {
        return count.sum();
    }
}
