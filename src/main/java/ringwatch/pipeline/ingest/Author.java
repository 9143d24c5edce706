package ringwatch.pipeline.ingest;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a change.
 *
 * @param arrivedNanos when the request had been read, on the clock of the node's loops
 * @param isWaiting false once she has hung up. Any thread may ask
 * @param bound null if her request names no position
 */
public record Author(
        String tokenHash,
        long arrivedNanos,
        BooleanSupplier isWaiting,
        @Nullable Bound bound) {
    /**
     * She sent the request after this position was saved, and wants to undo nothing above it.
     *
     * @param ownParts the last position of each part of the request that is saved already
     */
    public record Bound(long position, Set<Long> ownParts) {}

    public Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting) {
        this(tokenHash, arrivedNanos, isWaiting, null);
    }

    /** For the next part of a request, once one is saved through this position. */
    public Author afterPart(long through) {
        if (bound == null) {
            return this;
        }
        var parts = new HashSet<>(bound.ownParts);
        parts.add(through);
        return new Author(tokenHash, arrivedNanos, isWaiting, new Bound(bound.position, parts));
    }
}
