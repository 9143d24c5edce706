package ringwatch.node.machine;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import ringwatch.base.loop.Nanos;

/** Flushes all the busy links of one thread together, so that it wakes once a tick for them all. Owned by that thread. */
final class Ticker {
    /** A packet costs many times what a frame in it does, and what is urgent does not wait for a tick. */
    private static final long TICK_NANOS = Nanos.millis(8);

    private final EventLoop loop;
    private final List<PeerLink> busy = new ArrayList<>();

    Ticker(EventLoop loop) {
        this.loop = loop;
    }

    EventLoop loop() {
        return loop;
    }

    void add(PeerLink link) {
        busy.add(link);
        if (busy.size() == 1) {
            after(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        busy.removeIf(link -> !link.onTick());
        if (!busy.isEmpty()) {
            after(TICK_NANOS, this::tick);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the task.
    void after(long delayNanos, Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        }
    }
}
