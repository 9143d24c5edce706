package ringwatch.cluster.legacy;

/** What a node of format 3 announced that it wanted to change. It never bore on the ledger's state. */
public record Wishes(long[] things, long[] values) {}
