package ringwatch.pipeline.ingest;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Who asks for a change.
 *
 * @param arrivedNanos when the request had been read, on the clock of the node's loops
 * @param isWaiting false once she has hung up. Any thread may ask
 * @param ownParts the last position of each part of the request that is saved already
 */
public record Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting, Guard guard, Set<Long> ownParts) {
    /** A position that was saved before she could have given the request up. It undoes nothing above that. */
    public sealed interface Guard {
        long position();
    }

    /** One that her request names. */
    public record Bound(long position) implements Guard {}

    /** One that the node has found out. All parts and tries of a request share it. */
    public static final class Watch implements Guard {
        private final AtomicLong position;
        private final Supplier<CompletableFuture<Boolean>> signOfLife;

        /** The sign is a round trip to her, since a broken link hides that she has hung up. */
        public Watch(long position, Supplier<CompletableFuture<Boolean>> signOfLife) {
            this.position = new AtomicLong(position);
            this.signOfLife = signOfLife;
        }

        @Override
        public long position() {
            return position.get();
        }

        /** Moves on to a position that is saved already, if she shows that she is still there. */
        public CompletableFuture<Boolean> moveTo(long saved) {
            return signOfLife.get().thenApply(isThere -> {
                if (isThere) {
                    position.accumulateAndGet(saved, Math::max);
                }
                return isThere;
            });
        }
    }

    public Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting, Guard guard) {
        this(tokenHash, arrivedNanos, isWaiting, guard, Set.of());
    }

    /** One in this process, who is there when she hands the change over and cannot be asked later. */
    public Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting) {
        this(
                tokenHash,
                arrivedNanos,
                isWaiting,
                new Watch(Long.MAX_VALUE, () -> CompletableFuture.completedFuture(false)));
    }

    /** For what was worked out from the state at this position. */
    public Author boundAt(long position) {
        return new Author(tokenHash, arrivedNanos, isWaiting, new Bound(position));
    }

    /** For the next part of a request, once one is saved through this position. */
    public Author afterPart(long through) {
        var parts = new HashSet<>(ownParts);
        parts.add(through);
        return new Author(tokenHash, arrivedNanos, isWaiting, guard, parts);
    }
}
