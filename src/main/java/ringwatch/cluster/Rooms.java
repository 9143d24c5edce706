package ringwatch.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import ringwatch.cluster.Tenant.Size;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Nanos;

/**
 * Lets only a few searches of one size hold memory at a time. The others forget what they had found, and start afresh in
 * turn. They would have shared one thread anyway. Owned by its router's loop.
 */
final class Rooms {
    /** The most that one search holds. */
    private static final long ROOM_BYTES = 120 << 20;

    private static final long LOOK_NANOS = Nanos.millis(5);

    private record Stay(Job job, Tenant tenant) {}

    private record Waiter(Stay stay, Consumer<Reads> afresh) {}

    private final Router router;
    private final long rooms;
    private final List<Stay> inside = new ArrayList<>();
    private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
    private final Coalescer looking;
    private final AtomicInteger outside = new AtomicInteger();

    private Rooms(Router router, long rooms) {
        this.router = router;
        this.rooms = rooms;
        this.looking = new Coalescer(router.loop(), LOOK_NANOS, this::letIn);
    }

    /** Large and vast searches share a quarter of the heap, and if that has only one room, the room too. Small ones get a sixteenth. */
    static Map<Size, Rooms> bySize(Router slow, Router large, long heapBytes) {
        long rooms = Math.max(1, heapBytes / 4 / ROOM_BYTES);
        var forLarge = new Rooms(large, rooms - rooms / 2);
        return Map.of(
                Size.SMALL,
                new Rooms(slow, rooms),
                Size.LARGE,
                forLarge,
                Size.VAST,
                rooms == 1 ? forLarge : new Rooms(large, rooms / 2));
    }

    /** As {@link Reads#inRoom}, from any thread. */
    void enter(Job job, Tenant tenant, Consumer<Reads> rest, Consumer<Reads> afresh) {
        var stay = new Stay(job, tenant);
        tenant.moveTo(this);
        outside.incrementAndGet();
        router.loop().execute(() -> {
            letIn();
            if (inside.contains(stay) || (inside.size() < rooms && inside.add(stay))) {
                outside.decrementAndGet();
                router.runNow(job, rest);
            } else {
                waiting.add(new Waiter(stay, afresh));
                looking.request();
            }
        });
    }

    /** From any thread: how many searches wait for a room. */
    int waiters() {
        return outside.get();
    }

    private void letIn() {
        inside.removeIf(stay -> stay.job.isCalledOff() || !stay.tenant.wants(this));
        while (!waiting.isEmpty()
                && (inside.size() < rooms || waiting.element().stay.job.isCalledOff())) {
            var next = waiting.remove();
            outside.decrementAndGet();
            if (!next.stay.job.isCalledOff()) {
                inside.add(next.stay);
                router.run(next.stay.job, next.afresh);
            }
        }
        if (!waiting.isEmpty()) {
            looking.request();
        }
    }
}
