package ringwatch.node;

import ringwatch.pipeline.check.lists.ListKeeper;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.store.EdgeStore;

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
        long whole = edges.runBytes();
        // They go before any run is cold. Beyond that they grow as the cache of blocks does, which they relieve of the
        // hubs.
        long spare = whole <= all ? Math.max(0, all - all / EdgeStore.SLACK_DIVISOR - whole) : (whole - all) / 2;
        long share = Math.min(Math.max(all, whole) / SHARE_DIVISOR, (all - edges.leastMemoryBytes()) / 3 * 2);
        return Math.min(spare, share);
    }
}
