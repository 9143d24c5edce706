package ringwatch.node;

/** How far the whole cluster has come, as one node's ledger shows it. The counts only rise while that node runs. */
public record Progress(long entries, long transfers, long timeouts) {}
