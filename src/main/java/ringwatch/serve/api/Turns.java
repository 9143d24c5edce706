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

    /** With so many requests and replies in a period, which is 5,000 requests a second, turns are twice as long. */
    private static final int MUCH_WORK = 2_500;

    private static final long PERIOD_NANOS = Nanos.millis(250);

    private final SingleThreadEventLoop loop;
    private long turnNanos = TURN_NANOS;
    private long periodBeganNanos = System.nanoTime();
    private long work;
    private boolean hasWorked;
    private long beganNanos = System.nanoTime() - TURN_NANOS;

    Turns(SingleThreadEventLoop loop) {
        this.loop = loop;
    }

    void onWork() {
        work++;
        if (!hasWorked && !loop.isShuttingDown()) {
            hasWorked = true;
            loop.executeAfterEventLoopIteration(this::rest);
        }
    }

    private void rest() {
        hasWorked = false;
        if (loop.pendingTasks() == 0) {
            LockSupport.parkNanos(beganNanos + turnNanos - System.nanoTime());
        }
        beganNanos = System.nanoTime();
        long periodNanos = beganNanos - periodBeganNanos;
        if (periodNanos >= PERIOD_NANOS) {
            turnNanos = work * PERIOD_NANOS / periodNanos >= MUCH_WORK ? 2 * TURN_NANOS : TURN_NANOS;
            periodBeganNanos = beganNanos;
            work = 0;
        }
    }
}
