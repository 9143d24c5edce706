package ringwatch.tools.audit;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The bound on each check that looks further than the feeds: so many rows or alerts, for so long. */
record Effort(int items, Duration time) {
    static final int LOOKUPS_AT_ONCE = 128;

    /**
     * Takes the tasks in order, and adds up what they give until the time is over. One that is still running then is left to itself,
     * since a search cannot be interrupted.
     */
    <T> int sum(Collection<T> tasks, int atOnce, ToIntFunction<T> work) {
        var left = new ConcurrentLinkedQueue<>(tasks);
        var sum = new AtomicInteger();
        Runnable worker = () -> {
            for (var task = left.poll(); task != null; task = left.poll()) {
                sum.addAndGet(work.applyAsInt(task));
            }
        };
        try {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(
                                    worker, Thread.ofPlatform().daemon()::start))
                            .limit(Math.min(atOnce, tasks.size()))
                            .toArray(CompletableFuture[]::new))
                    .completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            return sum.get();
        } finally {
            left.clear();
        }
    }
}
