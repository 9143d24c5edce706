package ringwatch.node;

import ringwatch.pipeline.check.lists.ListKeeper;
import ringwatch.pipeline.write.GraphWriter;

/** Lets the cached lists have memory for edges that the node's own shards can do without. */
record ListHost(Machine machine, Storage storage, GraphWriter writer, boolean runsChecks) implements ListKeeper.Host {
    /** They take no more than this part of that memory, and half of what is free. A merge may need as much again. */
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
        return Math.min(all / SHARE_DIVISOR, (all - storage.stores.edges().leastMemoryBytes()) / 2);
    }
}
