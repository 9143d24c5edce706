package ringwatch.serve.api;

import io.vertx.ext.web.impl.HeaderParser;
import io.vertx.ext.web.impl.ParsableHeaderValue;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Reads the header {@code Accept}, with its weights. */
final class Accept {
    private Accept() {}

    /** XML must be named. It loses a tie to the usual type, and wins one against a wildcard. */
    static boolean prefersXml(@Nullable String header, String usualType) {
        if (header == null) {
            return false;
        }
        var ranges =
                HeaderParser.convertToParsedHeaderValues(header.toLowerCase(Locale.ROOT), ParsableHeaderValue::new);
        double xml = weight(ranges, Reply.XML, "text/xml").orElse(0);
        var usual = weight(ranges, usualType);
        return usual.isPresent()
                ? xml > usual.getAsDouble()
                : xml > 0 && xml >= weight(ranges, "application/*", "*/*").orElse(0);
    }

    private static OptionalDouble weight(List<ParsableHeaderValue> ranges, String... types) {
        return ranges.stream()
                .filter(range ->
                        List.of(types).contains(String.valueOf(range.value()).strip()))
                .mapToDouble(ParsableHeaderValue::weight)
                .max();
    }
}
