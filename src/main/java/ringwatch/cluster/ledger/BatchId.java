package ringwatch.cluster.ledger;

/** Names a batch: the start of a node that sent it, and its place among that sender's batches, from 1. */
public record BatchId(long sender, long sequence) {
    /** For checks that a restored cluster inherits. Nobody waits for those, so only a partial verdict times them out. */
    static final BatchId INHERITED = new BatchId(0, 0);

    /** For the events that the ledger saves by itself. */
    public static final BatchId LEDGER = new BatchId(0, 1);

    /** For an owed check whose batch no longer matters. Only 0.1.0 timed transfers out by the batch. */
    static final BatchId ANY = new BatchId(0, 2);
}
