package ringwatch.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** The calls that have not ended. A closed client's threads and timers are gone, and would never end them. Any thread may call. */
final class OpenCalls {
    private final Set<CompletableFuture<Reply>> open = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    @SuppressWarnings("UndefinedEquals") // A CompletableFuture equals only itself.
    CompletableFuture<Reply> start(Supplier<CompletableFuture<Reply>> call) {
        CompletableFuture<Reply> reply;
        try {
            reply = isClosed ? CompletableFuture.failedFuture(closed()) : call.get();
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(closed());
        }
        open.add(reply);
        var _ = reply.whenComplete((_, _) -> open.remove(reply));
        if (isClosed) {
            reply.completeExceptionally(closed());
        }
        return reply;
    }

    void close() {
        isClosed = true;
        open.forEach(reply -> reply.completeExceptionally(closed()));
    }

    private static CallFailed closed() {
        return new CallFailed("The client is closed. What was under way may or may not be saved");
    }
}
