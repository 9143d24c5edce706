package ringwatch.serve.backup;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.parcel.ParcelFiles;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.store.Disk;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;
import ringwatch.store.edges.RunEdgeStore;

/** Gives each node of a new cluster the checkpoint that it would have had in the old one. No node runs yet. */
public record Restore(Snapshot snapshot, Parts parts, ClusterConfig config, Effort effort) {
    /** Where the backup's pages come from. */
    public interface Parts {
        void read(int shard, Consumer<Part> inOrder) throws IOException;
    }

    /** For one node: how many shards load at once, and how much heap replayed edges take before they are sealed. */
    public record Effort(int shardsAtOnce, long recentBytes) {}

    /** Fills one node's empty stores from the backup. */
    public Checkpoint layOut(int node, Disk disk, FactStore facts) throws IOException {
        return finish(node, snapshot.ledger(), load(node, disk, facts), disk);
    }

    /** The same, and then writes the archive's entries as the node's own writer would have. */
    public Checkpoint layOut(int node, Disk disk, FactStore facts, Shelf archive, Vault keys, Replay.End end)
            throws IOException {
        var replay = new Replay(snapshot, archive, keys, end.untilPosition());
        var stores = load(node, disk, facts);
        var start = inherit(snapshot.ledger());
        var writer = new GraphWriter(node, stores, new Copies(), null, new Unheard());
        writer.begin(start, start.placement().shardsOf(node));
        for (var step = replay.nextThrough(end); step != null; step = replay.nextThrough(end)) {
            step.changes().removeIf(Change.Placed.class::isInstance);
            writer.write(step.index(), step.changes());
            if (stores.edges().recentBytes() >= effort.recentBytes) {
                seal(stores.edges());
            }
        }
        var last = replay.state();
        for (var open : Objects.requireNonNull(inherit(last).parcels()).open()) {
            if (open.parcel().keepers().contains(node)) {
                ParcelFiles.put(disk, open.parcel(), List.of(replay.rowsThrough(open.lastPosition())));
            }
        }
        return finish(node, last, stores, disk);
    }

    /** The new cluster has an admin token of its own. The old one joins the other tokens. */
    private LedgerState inherit(LedgerState old) {
        return old.withoutRecentWrites().restoredInto(config, snapshot.adminGrant());
    }

    private GraphWriter.Stores load(int node, Disk disk, FactStore facts) throws IOException {
        var keys = new Keys(config.keySeed(), config.shards());
        var edges = RunEdgeStore.open(disk, keys, new byte[0]);
        edges.announce(snapshot.ledger().announcedThrough(), new long[0]);
        int[] shards = shardsOf(node);
        try {
            JobPool.run(shards.length, effort.shardsAtOnce, number -> load(shards[number], edges, facts));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("The restore was interrupted", e);
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        }
        return new GraphWriter.Stores(keys, edges, facts, new Cutoffs());
    }

    /** Facts may come from any thread, and edges from one at a time. */
    private int load(int shard, EdgeStore edges, FactStore facts) throws IOException {
        EdgeStore.Loader loader;
        synchronized (edges) {
            loader = edges.load(shard);
        }
        parts.read(shard, part -> {
            if (part.edges() == null) {
                facts.write(part.facts());
                return;
            }
            synchronized (edges) {
                loader.append(part.edges());
            }
        });
        synchronized (edges) {
            loader.finish();
        }
        return shard;
    }

    private static void seal(EdgeStore edges) {
        var _ = edges.freeze().get();
        edges.onCheckpointed();
        while (edges.compact()) {
            // Each call merges some runs of one shard.
        }
    }

    private Checkpoint finish(int node, LedgerState last, GraphWriter.Stores stores, Disk disk) {
        var checkpoint = new Checkpoint(
                config.id().toString(), inherit(last), stores.edges().freeze().get(), shardsOf(node));
        checkpoint.writeTo(disk, stores.facts());
        stores.edges().onCheckpointed();
        return checkpoint;
    }

    private int[] shardsOf(int node) {
        return Placement.first(config).shardsOf(node).stream().toArray();
    }

    /** The archive has the notices that the old writers' reports led to. */
    private static final class Unheard implements GraphWriter.Listener {
        @Override
        public void onHeld(Uplink.Held report) {}

        @Override
        public void onAnnounced(long index, long through, List<Saved> events) {}

        @Override
        public void onHoldingsChanged() {}
    }
}
