package ringwatch.node.machine;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A loop on a thread of its own. */
final class ThreadLoop extends QueuedLoop {
    private final Thread thread;

    private ThreadLoop(String name, Consumer<Throwable> onFailure) {
        super(name, onFailure);
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    static ThreadLoop started(String name, Consumer<Throwable> onFailure) {
        var loop = new ThreadLoop(name, onFailure);
        loop.thread.start();
        return loop;
    }

    @Override
    boolean isOwnThread() {
        return Thread.currentThread().equals(thread);
    }

    @Override
    void rouse() {
        LockSupport.unpark(thread);
    }

    private void run() {
        while (runFor(FOREVER)) {
            long sleepNanos = fallAsleep();
            if (sleepNanos == FOREVER) {
                LockSupport.park(this);
            } else if (sleepNanos > 0) {
                LockSupport.parkNanos(this, sleepNanos);
            } else {
                continue;
            }
            var _ = endSleep();
            onWoken();
        }
    }
}
