package ringwatch.serve.query;

import java.util.Optional;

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
}
