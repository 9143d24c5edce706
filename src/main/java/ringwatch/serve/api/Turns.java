package ringwatch.serve.api;

import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;
import ringwatch.base.loop.Nanos;

/**
 * Makes a busy event loop work in turns. Waking it costs more than a request does, so after a turn with requests or replies
 * it rests until the next is due. Nothing wakes it meanwhile: requests gather in the sockets and replies in its queue, and each
 * connection then has one read and one write. An idle loop still answers at once, and one that is behind never rests. Owned by
 * that loop.
 */
final class Turns {
    /** About as long as a node gathers transfers for the log anyway. */
    private static final long TURN_NANOS = Nanos.millis(2);

    private final SingleThreadEventLoop loop;
    private boolean hasWorked;
    private long beganNanos = System.nanoTime() - TURN_NANOS;

    Turns(SingleThreadEventLoop loop) {
        this.loop = loop;
    }

    void onWork() {
        if (!hasWorked && !loop.isShuttingDown()) {
            hasWorked = true;
            loop.executeAfterEventLoopIteration(this::rest);
        }
    }

    private void rest() {
        hasWorked = false;
        if (loop.pendingTasks() == 0) {
            LockSupport.parkNanos(beganNanos + TURN_NANOS - System.nanoTime());
        }
        beganNanos = System.nanoTime();
    }
}
