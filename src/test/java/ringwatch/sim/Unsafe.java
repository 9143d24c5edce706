package ringwatch.sim;

import org.jspecify.annotations.Nullable;

/** A promise of safety is broken. It is no {@link AssertionError}, so no test can take it for the failure of a known bug. */
final class Unsafe extends Error {
    Unsafe(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
