package ringwatch.node;

import ringwatch.pipeline.check.lists.ListKeeper;
import ringwatch.pipeline.write.GraphWriter;

/** Lets the cached lists have memory for edges that the node's own shards can do without. */
record ListHost(Machine machine, Storage storage, GraphWriter writer, boolean runsChecks) implements ListKeeper.Host {
    /**
     * They take no more than this part of that memory, or of what the shards would take whole, since hubs are no smaller where edges are
     * cold. They leave a third of what is free, for their merges.
     */
    private static final int SHARE_DIVISOR = 12;

    @Override
    public boolean isCurrent() {
        return runsChecks && writer.hasCaughtUp();
    }

    @Override
    public boolean holds(int shard) {
        return storage.copies.whole().get(shard);
    }

    @Override
    public long roomBytes() {
        long all = machine.edgeMemoryBytes();
        var edges = storage.stores.edges();
        return Math.min(Math.max(all, edges.runBytes()) / SHARE_DIVISOR, (all - edges.leastMemoryBytes()) / 3 * 2);
    }
}
