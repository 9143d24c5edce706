package ringwatch.serve.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one query at a time for any number of callers. Each gets the answer of one that began after it asked. Any thread may call. */
final class OneAtATime<T> {
    private @Nullable Waiting<T> next;
    private boolean isRunning;

    private record Waiting<T>(Supplier<CompletableFuture<T>> query, CompletableFuture<T> answer) {}

    /** All callers must bring the same query. */
    synchronized CompletableFuture<T> ask(Supplier<CompletableFuture<T>> query) {
        var waiting = next == null ? new Waiting<>(query, new CompletableFuture<>()) : next;
        next = waiting;
        if (!isRunning) {
            runNext();
        }
        return waiting.answer;
    }

    private synchronized void runNext() {
        var waiting = next;
        next = null;
        isRunning = waiting != null;
        if (waiting != null) {
            var _ = waiting.query.get().whenComplete((value, failure) -> {
                runNext();
                var _ = failure == null
                        ? waiting.answer.complete(value)
                        : waiting.answer.completeExceptionally(failure);
            });
        }
    }
}
