package ringwatch.tools.dataset;

import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.ingest.Intake;

/**
 * A node paces a large request itself, but lets a small one in at once, which is too much for a cold or slow machine. So a few lines go
 * in requests that double while that is safe.
 */
final class RequestSize {
    private static final long SAFE_NANOS = Nanos.millis(90);

    private int lines;

    /** What an answer takes however few lines it has. It follows the log's pace and the distance between sites. */
    private long quickestNanos = Long.MAX_VALUE;

    RequestSize(int allLines) {
        lines = allLines > Intake.MAX_UNPACED ? allLines : 1;
    }

    int lines() {
        return lines;
    }

    void onAnswered(long tookNanos) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
        long ifDoubledNanos = quickestNanos + 2 * (tookNanos - quickestNanos);
        lines = ifDoubledNanos < SAFE_NANOS ? 2 * lines : Math.max(1, lines / 2);
    }
}
