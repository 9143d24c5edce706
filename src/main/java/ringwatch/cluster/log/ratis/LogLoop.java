package ringwatch.cluster.log.ratis;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The one thread that owns a member's sockets, and takes every step between them and Ratis. It waits for a disk only to
 * store a vote or a trim point. Any thread may call.
 */
final class LogLoop implements Executor, AutoCloseable {
    /** How often a member looks at its clocks. */
    static final Duration TICK = Duration.ofMillis(10);

    /** For what would hold the loop up. */
    static final Executor ASIDE = task -> Thread.ofVirtual().start(task);

    private final EventLoopGroup group;
    private final EventLoop loop;
    private final Consumer<Throwable> onFailure;

    LogLoop(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        group = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("log-loop", true), EpollIoHandler.newFactory());
        loop = group.next();
    }

    EventLoop sockets() {
        return loop;
    }

    /** Runs a task after those before it. Once the loop is closed, tasks are dropped. */
    @Override
    public void execute(Runnable task) {
        after(Duration.ZERO, task);
    }

    void after(Duration delay, Runnable task) {
        try {
            if (delay.isZero()) {
                loop.execute(() -> run(task));
            } else {
                var _ = loop.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (RejectedExecutionException closed) {
            // The node is stopping.
        }
    }

    private void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    /** Closes every socket. */
    @Override
    public void close() {
        var closed = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        if (!loop.inEventLoop()) {
            closed.awaitUninterruptibly(Settings.CALL_TIMEOUT.toMillis());
        }
    }
}
