package ringwatch.node;

/**
 * How far the whole cluster has come, as one node's ledger shows it. The counts only rise while that node runs.
 *
 * @param isSettling that node is still merging the edges of a large import
 */
public record Progress(long entries, long events, long transfers, long timeouts, boolean isSettling) {}
