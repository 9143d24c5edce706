package ringwatch.pipeline.ingest;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a change.
 *
 * @param arrivedNanos when the request had been read, on the clock of the node's loops
 * @param isWaiting false once she has hung up. Any thread may ask
 * @param signOfLife finds out by a round trip whether she is there now, which a broken link hides from {@code isWaiting}
 * @param bound null if her request names no position
 */
public record Author(
        String tokenHash,
        long arrivedNanos,
        BooleanSupplier isWaiting,
        Supplier<CompletableFuture<Boolean>> signOfLife,
        @Nullable Bound bound) {
    /**
     * She sent the request after this position was saved, and wants to undo nothing above it.
     *
     * @param ownParts the last position of each part of the request that is saved already
     */
    public record Bound(long position, Set<Long> ownParts) {}

    /** One who cannot be asked for a sign of life. */
    public Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting) {
        this(tokenHash, arrivedNanos, isWaiting, () -> CompletableFuture.completedFuture(false), null);
    }

    /** For the next part of a request, once one is saved through this position. */
    public Author afterPart(long through) {
        if (bound == null) {
            return this;
        }
        var parts = new HashSet<>(bound.ownParts);
        parts.add(through);
        return new Author(tokenHash, arrivedNanos, isWaiting, signOfLife, new Bound(bound.position, parts));
    }
}
