package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gets many items saved, in order, although a batch is saved only as a whole. A large batch may not fit in the log, and
 * something may well change one of its items meanwhile. So one that fails is tried again in halves.
 *
 * @param attempt reads some items anew, offers them as one batch, and gives those that must be tried again
 * @param giveUp takes an item that keeps failing by itself
 */
public record Halving<T>(Function<List<T>, CompletionStage<List<T>>> attempt, Consumer<T> giveUp) {
    /** How often one release or rejection is judged anew. */
    public static final int MAX_TRIES = 8;

    public CompletionStage<Boolean> save(List<T> items) {
        return save(items, MAX_TRIES);
    }

    private CompletionStage<Boolean> save(List<T> items, int triesLeft) {
        if (items.isEmpty() || triesLeft == 0) {
            items.forEach(giveUp);
            return completedFuture(true);
        }
        return attempt.apply(items).thenCompose(left -> {
            int half = left.size() / 2;
            return half == 0
                    ? save(left, triesLeft - 1)
                    : save(left.subList(0, half)).thenCompose(_ -> save(left.subList(half, left.size())));
        });
    }
}
