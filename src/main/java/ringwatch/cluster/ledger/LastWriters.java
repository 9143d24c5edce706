package ringwatch.cluster.ledger;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which file wrote the latest rows of one kind, and since when nobody else has. It is no part of the ledger's state, so nodes may
 * differ in how far back they know. Each errs only towards "somebody may have".
 */
final class LastWriters {
    private @Nullable String file;
    private long fileThrough;

    /** No other row lies above it. */
    private long othersThrough = Long.MAX_VALUE;

    /** Takes every batch, with the position before it. Nothing is known of what came before the first. */
    void onBatch(long before) {
        othersThrough = othersThrough == Long.MAX_VALUE ? before : othersThrough;
    }

    /** A batch had such rows. It has no file unless it is a chunk of one that was begun. */
    void onRows(@Nullable String ofFile, long through) {
        if (!Objects.equals(ofFile, file)) {
            othersThrough = Math.max(othersThrough, fileThrough);
        }
        file = ofFile;
        fileThrough = through;
    }

    boolean isAloneAbove(long position, String digest) {
        return othersThrough <= position && (digest.equals(file) || fileThrough <= position);
    }
}
