package ringwatch;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/** Prints each failure at once. Maven waits for the end of the class, which may be many minutes away. */
public final class FailureNotice implements TestWatcher {
    @Override
    public void testFailed(ExtensionContext test, Throwable cause) {
        var words = cause.toString().replaceAll("\\s+", " ");
        System.out.printf(
                "FAILED: %s.%s, %s: %.1000s%n",
                test.getRequiredTestClass().getName(),
                test.getRequiredTestMethod().getName(),
                test.getDisplayName(),
                words);
    }
}
