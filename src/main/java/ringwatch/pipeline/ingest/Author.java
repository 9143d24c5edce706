package ringwatch.pipeline.ingest;

import java.util.function.BooleanSupplier;

/**
 * Who asks for a change.
 *
 * @param arrivedNanos when the request had been read, on the clock of the node's loops
 * @param isWaiting false once she has hung up. Any thread may ask
 */
public record Author(String tokenHash, long arrivedNanos, BooleanSupplier isWaiting) {
    /** In the place of a token's hash, for what a node saves on its own authority. */
    public static final String NODE = "node";
}
