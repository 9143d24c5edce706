package ringwatch.serve.api;

import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;
import ringwatch.base.loop.Rhythm;

/**
 * Makes a busy event loop work in turns. Waking it costs more than a request does, so after a turn with requests or replies
 * it rests until the next is due. Nothing wakes it meanwhile: requests gather in the sockets and replies in its queue, and each
 * connection then has one read and one write. An idle loop still answers at once, and one that is behind never rests. Owned by
 * that loop.
 */
final class Turns {
    private final SingleThreadEventLoop loop;
    private final Rhythm rhythm;
    private boolean hasWorked;
    private long beganNanos = System.nanoTime();

    Turns(SingleThreadEventLoop loop, Rhythm rhythm) {
        this.rhythm = rhythm;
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
            LockSupport.parkNanos(rhythm.nextNanos(beganNanos) - System.nanoTime());
        }
        beganNanos = System.nanoTime();
    }
}
