package ringwatch.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Nanos;

/**
 * Lets only a few jobs at a time hold much memory. A job keeps its room until it is called off, and the others wait in
 * turn. They would have shared one thread anyway. Owned by the slow loop.
 */
final class Rooms {
    /** The most that one search holds. Searches get a quarter of the heap. */
    private static final long ROOM_BYTES = 120 << 20;

    private static final long LOOK_NANOS = Nanos.millis(10);

    private record Waiter(Job job, Consumer<Reads> rest) {}

    private final Router router;
    private final long rooms;
    private final List<Job> inside = new ArrayList<>();
    private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
    private final Coalescer looking;

    Rooms(Router router, long heapBytes) {
        this.router = router;
        this.rooms = Math.max(1, heapBytes / 4 / ROOM_BYTES);
        this.looking = new Coalescer(router.loop(), LOOK_NANOS, this::letIn);
    }

    /** From any thread. */
    void enter(Job job, Consumer<Reads> rest) {
        router.loop().execute(() -> {
            waiting.add(new Waiter(job, rest));
            letIn();
        });
    }

    private void letIn() {
        inside.removeIf(Job::isCalledOff);
        waiting.removeIf(waiter -> waiter.job.isCalledOff());
        for (var all = waiting.iterator(); all.hasNext(); ) {
            var next = all.next();
            // A job's checks share one room, or the first could wait for ever on the second.
            if (inside.contains(next.job) || (inside.size() < rooms && inside.add(next.job))) {
                all.remove();
                router.run(next.job, next.rest);
            }
        }
        if (!waiting.isEmpty()) {
            looking.request();
        }
    }
}
