package ringwatch.graph.disk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A deleted file keeps its disk space until the garbage collector finds its mapping unreachable, which a quiet old
 * generation can put off for hours. So this asks for a collection when enough has piled up. Unmapping by hand instead
 * would make every read count its references. The collector should be one that does not stop the world when asked.
 */
final class Unmapper {
    private static final long MAX_BYTES = 512L << 20;

    /** On a disk that is nearly full, no more than this part of what is free may wait. */
    private static final int FREE_DISK_DIVISOR = 32;

    /** Linux allows a process about 65,000 mappings. */
    private static final int MAX_FILES = 2_000;

    /** Lets the reads in progress end, and spaces collections out. */
    private static final int DELAY_SECONDS = 3;

    private long bytes;
    private int files;
    private boolean scheduled;

    synchronized void onDeleted(long fileBytes, long freeDiskBytes) {
        bytes += fileBytes;
        files++;
        if (!scheduled && (bytes >= Math.min(MAX_BYTES, freeDiskBytes / FREE_DISK_DIVISOR) || files >= MAX_FILES)) {
            scheduled = true;
            CompletableFuture.delayedExecutor(DELAY_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread)
                    .execute(this::collect);
        }
    }

    private void collect() {
        synchronized (this) {
            bytes = 0;
            files = 0;
            scheduled = false;
        }
        System.gc();
    }
}
