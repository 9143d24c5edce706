package ringwatch.store.sequences;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Has full blocks compressed and written on another thread than the writer's, many at once. Any thread may call. */
final class Appender {
    /** With so many batches waiting, the writer waits too. */
    private static final int MOST_BATCHES = 8;

    private final int batchBytes;
    private final Executor background;
    private final Runnable writeFullBlocks;
    private final AtomicLong waitingBytes = new AtomicLong();

    /** It is kept for good: the kernel reports a failed write-back only once, and a second try would seem to work. */
    private volatile @Nullable RuntimeException failure;

    Appender(int batchBytes, Executor background, Runnable writeFullBlocks) {
        this.batchBytes = batchBytes;
        this.background = background;
        this.writeFullBlocks = writeFullBlocks;
    }

    void onAdded(long bytes) {
        long waiting = waitingBytes.addAndGet(bytes);
        if (waiting >= (long) MOST_BATCHES * batchBytes) {
            append();
        } else if (waiting >= batchBytes && waiting - bytes < batchBytes) {
            background.execute(this::append);
        }
        requireNoFailure();
    }

    /** Runs any work that writes to the files. If it fails, so does all later work. */
    void guard(Runnable writing) {
        requireNoFailure();
        try {
            writing.run();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    void requireNoFailure() {
        var failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    private void append() {
        waitingBytes.set(0);
        try {
            guard(writeFullBlocks);
        } catch (RuntimeException _) {
            // The next write or flush reports it.
        }
    }
}
