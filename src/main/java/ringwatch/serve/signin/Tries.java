package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes codes to the provider a few at a time. Only the provider can tell a made-up one, so none is refused for coming late: each
 * waits, and their origins take turns. Any thread may call.
 */
final class Tries {
    private record Waiter(BooleanSupplier isWanted, CompletableFuture<Void> turn) {}

    private final int mostWaiting;
    private final Executor later;
    private final SequencedMap<String, Deque<Waiter>> byOrigin = new LinkedHashMap<>();
    private int freePlaces;
    private int waiting;

    /** A try that fails keeps its place until {@code later} has run what it was given at its start, which bounds their rate. */
    Tries(int places, int mostWaiting, Executor later) {
        this.freePlaces = places;
        this.mostWaiting = mostWaiting;
        this.later = later;
    }

    <T> CompletableFuture<T> inTurn(String origin, BooleanSupplier isWanted, Supplier<CompletableFuture<T>> attempt) {
        var waiter = new Waiter(isWanted, new CompletableFuture<>());
        var result = waiter.turn.thenCompose(_ -> {
            var paid = CompletableFuture.runAsync(() -> {}, later);
            return CompletableFuture.completedFuture(origin)
                    .thenCompose(_ -> attempt.get())
                    .whenComplete((_, failure) -> {
                        var _ = (failure == null ? CompletableFuture.completedFuture(origin) : paid)
                                .thenRun(this::leave);
                    });
        });
        var surplus = add(origin, waiter);
        if (surplus != null) {
            refuse(surplus);
        }
        startNext();
        return result;
    }

    /** Gives the one that must make room, which is the newest of the origin that has most. */
    private synchronized @Nullable Waiter add(String origin, Waiter waiter) {
        byOrigin.computeIfAbsent(origin, _ -> new ArrayDeque<>()).add(waiter);
        if (++waiting <= mostWaiting) {
            return null;
        }
        var longest = Collections.max(
                byOrigin.reversed().entrySet(),
                Comparator.comparingInt(line -> line.getValue().size()));
        var newest = longest.getValue().removeLast();
        if (longest.getValue().isEmpty()) {
            byOrigin.remove(longest.getKey());
        }
        waiting--;
        return newest;
    }

    private void leave() {
        free();
        startNext();
    }

    private synchronized void free() {
        freePlaces++;
    }

    private void startNext() {
        for (var next = takeNext(); next != null; next = takeNext()) {
            if (next.isWanted.getAsBoolean()) {
                next.turn.complete(null);
            } else {
                free();
                refuse(next);
            }
        }
    }

    private synchronized @Nullable Waiter takeNext() {
        if (freePlaces == 0 || waiting == 0) {
            return null;
        }
        var first = byOrigin.pollFirstEntry();
        var next = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            byOrigin.putLast(first.getKey(), first.getValue());
        }
        freePlaces--;
        waiting--;
        return next;
    }

    private static void refuse(Waiter waiter) {
        waiter.turn.completeExceptionally(new SignInFailed(UNAVAILABLE, "too many sign-ins are under way"));
    }
}
