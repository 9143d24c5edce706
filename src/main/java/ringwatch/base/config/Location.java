package ringwatch.base.config;

import org.jspecify.annotations.Nullable;

/** A node's machine as an operator writes it: {@code HOST}, or {@code HOST@SITE}. */
public record Location(String host, @Nullable String site) {
    /** Throws {@link IllegalArgumentException} with a message for people. */
    public static Location parse(String text) {
        var parts = text.strip().split("@", 2);
        Blueprint.requireHost(parts[0]);
        if (parts.length == 1) {
            return new Location(parts[0], null);
        }
        return new Location(
                parts[0],
                Sites.name(parts[1])
                        .orElseThrow(() -> new IllegalArgumentException(
                                "The site must be " + Sites.NAME_RULE + ", not '" + parts[1] + "'")));
    }
}
