package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.store.Fetch;

/** The loops that wait for the disk, so that those which check and answer never do. Any thread may call. */
final class DiskReads {
    /** With more on each loop, the last would be handed back before its turn. */
    private static final int MOST_ON_A_LOOP = 64;

    /** They are answered in turn, and each may meet a further miss. */
    private static final int MOST_IN_A_TRIP = 8;

    /** Errands that one loop runs together. */
    private final class Trip {
        private final int loop;
        private final List<Fetch> errands = new ArrayList<>();
        private boolean hasBegun;

        Trip(int loop) {
            this.loop = loop;
        }

        boolean start(Fetch first) {
            boolean isTaken = join(first);
            if (isTaken) {
                loops.get(loop).execute(this::run);
            }
            return isTaken;
        }

        synchronized boolean join(Fetch errand) {
            if (hasBegun || errands.size() == MOST_IN_A_TRIP || tasks.get(loop) >= MOST_ON_A_LOOP) {
                return false;
            }
            count.increment();
            tasks.incrementAndGet(loop);
            return errands.add(errand);
        }

        private synchronized List<Fetch> begin() {
            hasBegun = true;
            var all = List.copyOf(errands);
            errands.clear(); // They keep runs in memory.
            return all;
        }

        private void run() {
            var all = begin();
            Fetch.all(all);
            tasks.addAndGet(loop, -all.size());
        }
    }

    private final List<Loop> loops;
    private final AtomicIntegerArray tasks;
    private final AtomicInteger longTasks = new AtomicInteger();
    private final LongAdder count = new LongAdder();
    private volatile @Nullable Trip lastShared;

    DiskReads(List<Loop> loops) {
        this.loops = loops;
        this.tasks = new AtomicIntegerArray(loops.size());
    }

    /** Runs it on the first loop that is idle, or else on the least busy. Returns false if all have too much to do. */
    boolean offer(Fetch errand) {
        return new Trip(leastBusy()).start(errand);
    }

    /** The same, but it may join others whose loop has not yet woken. Their reads then go to the kernel in one call. */
    boolean offerToShare(Fetch errand) {
        var trip = lastShared;
        if (trip != null && trip.join(errand)) {
            return true;
        }
        trip = new Trip(leastBusy());
        boolean isTaken = trip.start(errand);
        lastShared = isTaken ? trip : null;
        return isTaken;
    }

    /** For work that may take long. That has only the last loop, which the rest then avoids. */
    boolean offerLong(Fetch errand) {
        longTasks.incrementAndGet();
        boolean isTaken = new Trip(loops.size() - 1).start(() -> () -> {
            errand.begin().run();
            longTasks.decrementAndGet();
        });
        longTasks.addAndGet(isTaken ? 0 : -1);
        return isTaken;
    }

    private int leastBusy() {
        int usable = longTasks.get() > 0 ? loops.size() - 1 : loops.size();
        int least = 0;
        for (int i = 1; i < usable && tasks.get(least) > 0; i++) {
            least = tasks.get(i) < tasks.get(least) ? i : least;
        }
        return least;
    }

    long count() {
        return count.sum();
    }
}
