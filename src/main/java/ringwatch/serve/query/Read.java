package ringwatch.serve.query;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The result of a query. */
public sealed interface Read<T> {
    /** The answer, as of some moment after the query began. */
    record Found<T>(T value) implements Read<T> {}

    /** There is certainly no such thing, or no such cursor. */
    record Missing<T>() implements Read<T> {}

    /** This node cannot be sure: it is behind, cut off or too busy. */
    record Unavailable<T>(String cause) implements Read<T> {}

    static <T> Read<T> of(Optional<T> value) {
        return value.isPresent() ? new Found<>(value.get()) : new Missing<>();
    }

    /** Goes on to a second query if the first has found something. */
    static <A, T> CompletableFuture<Read<T>> after(
            CompletableFuture<Read<A>> first, Function<A, CompletableFuture<Read<T>>> second) {
        return first.thenCompose(read -> switch (read) {
            case Found<A>(A value) -> second.apply(value);
            case Missing<A> _ -> CompletableFuture.<Read<T>>completedFuture(new Missing<>());
            case Unavailable<A>(String cause) -> CompletableFuture.<Read<T>>completedFuture(new Unavailable<>(cause));
        });
    }

    /** For a step that always finds something. */
    static <T> Consumer<T> found(Consumer<Read<T>> done) {
        return value -> done.accept(new Found<>(value));
    }
}
