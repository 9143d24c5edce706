package ringwatch.node.machine;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;

/**
 * A loop on the thread of some sockets, so that what it reads and writes passes no other thread. It takes turns with them. The thread
 * is lent to it, and goes on when the loop has stopped.
 */
final class SocketLoop extends QueuedLoop {
    /** After so long it ends its turn with the running task. Its frames leave, and the sockets are read, before the next. */
    private static final long TURN_NANOS = Nanos.micros(200);

    private final EventLoop sockets;
    private final Runnable turn = this::takeTurn;
    private final Runnable waking = this::wakeUp;
    private final Runnable ringing = this::onAlarm;
    private @Nullable ScheduledFuture<?> alarm;

    private SocketLoop(String name, EventLoop sockets, Consumer<Throwable> onFailure) {
        super(name, onFailure);
        this.sockets = sockets;
    }

    static SocketLoop started(String name, EventLoop sockets, Consumer<Throwable> onFailure) {
        var loop = new SocketLoop(name, sockets, onFailure);
        sockets.execute(loop.turn);
        return loop;
    }

    @Override
    boolean isOwnThread() {
        return sockets.inEventLoop();
    }

    @Override
    void rouse() {
        sockets.execute(waking);
    }

    private void onAlarm() {
        alarm = null;
        if (endSleep()) {
            wakeUp();
        }
    }

    private void wakeUp() {
        if (alarm != null) {
            alarm.cancel(false);
            alarm = null;
        }
        onWoken();
        takeTurn();
    }

    private void takeTurn() {
        if (runFor(TURN_NANOS)) {
            long sleepNanos = fallAsleep();
            if (sleepNanos == 0) {
                // Netty would run a plain task before it looks at the sockets again.
                var _ = sockets.schedule(turn, 0, TimeUnit.NANOSECONDS);
            } else if (sleepNanos != FOREVER) {
                alarm = sockets.schedule(ringing, sleepNanos, TimeUnit.NANOSECONDS);
            }
        }
    }
}
