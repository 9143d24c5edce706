package ringwatch.serve.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A rule's JSON in the form in which requests use it, worked out only when it changes. Any thread may ask. */
final class ParsedRule<T> {
    private record Known<T>(String json, T parsed) {}

    private final Function<String, T> parser;
    private volatile @Nullable Known<T> known;

    ParsedRule(Function<String, T> parser) {
        this.parser = parser;
    }

    @SuppressWarnings("ReferenceEquality") // An equal text that is kept would be compared whole for each request.
    T of(String json) {
        var last = known;
        if (last == null || last.json != json) {
            last = new Known<>(json, parser.apply(json));
            known = last;
        }
        return last.parsed;
    }
}
