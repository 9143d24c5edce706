package ringwatch.serve.casework;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has a node's long reads take turns, so that the feeds wait behind only one's step, however many are under way. Any thread may call. */
final class LongReads {
    private CompletableFuture<?> last = CompletableFuture.completedFuture(0);

    synchronized <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> step) {
        var next = last.thenCompose(_ -> step.get());
        last = next.handle((_, _) -> 0);
        return next;
    }
}
