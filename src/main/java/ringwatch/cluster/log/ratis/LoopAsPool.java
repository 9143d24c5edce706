package ringwatch.cluster.log.ratis;

import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;

/**
 * Stands in for the pool through which Ratis passes each answer to an append. The answer must go to the loop anyway, so this
 * saves a wake-up in every trip through the log. Ratis's other tasks for that pool only start things, and wait for nothing.
 */
final class LoopAsPool extends AbstractExecutorService {
    private final LogLoop loop;
    private volatile boolean isShutDown;

    private LoopAsPool(LogLoop loop) {
        this.loop = loop;
    }

    /** Before the server starts. Ratis offers no way in, and its own pool has no thread yet. */
    static void install(RaftServer.Division division, LogLoop loop) {
        Fields.set(division, "serverExecutor", new LoopAsPool(loop));
    }

    /** At once if called on the loop, since Ratis waits for some of these. */
    @Override
    public void execute(Runnable task) {
        if (loop.sockets().inEventLoop()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    @Override
    public void shutdown() {
        isShutDown = true;
    }

    @Override
    public List<Runnable> shutdownNow() {
        shutdown();
        return List.of();
    }

    @Override
    public boolean isShutdown() {
        return isShutDown;
    }

    @Override
    public boolean isTerminated() {
        return isShutDown;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return isShutDown;
    }
}
