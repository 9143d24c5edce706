package ringwatch.node.machine;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import ringwatch.base.loop.Nanos;

/**
 * Looks at all of one thread's links that have frames waiting, so that it wakes once a tick for them all. It stops when none
 * has, and the next frame starts it with a tick at once.
 */
final class Ticker {
    static final long TICK_NANOS = Nanos.millis(4);

    private final EventLoop loop;
    private final Queue<PeerLink> added = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean running = new AtomicBoolean();

    /** Owned by the thread. */
    private final List<PeerLink> waiting = new ArrayList<>();

    Ticker(EventLoop loop) {
        this.loop = loop;
    }

    EventLoop loop() {
        return loop;
    }

    /** From any thread, for a link that is not with it. It wakes no thread while the ticks run. */
    void add(PeerLink link) {
        added.add(link);
        start();
    }

    /** From any thread. */
    void execute(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }

    private void start() {
        if (!running.get() && running.compareAndSet(false, true)) {
            execute(this::tick);
        }
    }

    private void tick() {
        long now = System.nanoTime();
        for (var link = added.poll(); link != null; link = added.poll()) {
            waiting.add(link);
        }
        int count = waiting.size();
        waiting.removeIf(link -> !link.onTick(now, count));
        if (waiting.isEmpty()) {
            running.set(false);
            // A link that came just before has counted on the next tick.
            if (!added.isEmpty()) {
                start();
            }
        } else if (!loop.isShuttingDown()) {
            var _ = loop.schedule(this::tick, now + TICK_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }
}
