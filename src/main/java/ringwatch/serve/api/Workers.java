package ringwatch.serve.api;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import ringwatch.base.loop.Nanos;

/**
 * The threads for all work that is too long for a connection's own. Each caller has a queue of its own, the queues take turns,
 * and none has all the threads. The queues are bounded by the {@link Budget}, in which every waiting task's request has a lease.
 */
final class Workers implements AutoCloseable {
    /** How long a caller's bad rows count against it. */
    private static final long SLOPPY_NANOS = Nanos.seconds(1);

    private final int threads;
    private final ExecutorService pool;

    /** Only an admin can add names, so none is ever removed. */
    private final Map<String, Share> shares = new ConcurrentHashMap<>();

    Workers(int threads) {
        this.threads = threads;
        this.pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("api-worker-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    Share of(String caller) {
        return shares.computeIfAbsent(caller, _ -> new Share());
    }

    @Override
    public void close() {
        pool.shutdown();
    }

    /** One caller's. Any thread may call. */
    final class Share implements Executor {
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private int running;
        private volatile long sloppyUntilNanos = System.nanoTime();

        /**
         * A bad row costs several times what a good one does, and admission never sees it. So a caller that sends them in
         * numbers has all its requests read here, on one thread.
         */
        void onBadRows(int rows) {
            if (rows > 1) {
                sloppyUntilNanos = System.nanoTime() + SLOPPY_NANOS;
            }
        }

        boolean isSloppy() {
            return sloppyUntilNanos - System.nanoTime() > 0;
        }

        @Override
        public synchronized void execute(Runnable task) {
            waiting.add(task);
            startNext();
        }

        private void startNext() {
            while (!waiting.isEmpty() && running < (isSloppy() ? 1 : threads - 1)) {
                var task = waiting.remove();
                running++;
                pool.execute(() -> run(task));
            }
        }

        private void run(Runnable task) {
            try {
                task.run();
            } finally {
                onEnded();
            }
        }

        private synchronized void onEnded() {
            running--;
            startNext();
        }
    }
}
