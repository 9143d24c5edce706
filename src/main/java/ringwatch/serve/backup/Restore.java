package ringwatch.serve.backup;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Keys;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.Disk;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.edges.RunEdgeStore;

/** Makes a new cluster from a backup, by writing each node the checkpoint that it would have had. No node runs yet. */
public final class Restore {
    /** Where the backup's pages come from. */
    public interface Parts {
        void read(int shard, Consumer<Part> inOrder) throws IOException;
    }

    private static final int NODES_AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 8);
    private static final long FACT_MEMORY_BYTES = 256 << 20;

    /** All nodes' edges together may be many times this machine's memory, so the runs stay on disk. */
    private static final long EDGE_MEMORY_BYTES = 0;

    private final Parts parts;
    private final ClusterConfig config;
    private final LedgerState ledger;

    public Restore(Snapshot snapshot, Parts parts, ClusterConfig config) {
        this.parts = parts;
        this.config = config;
        // The new cluster has an admin token of its own. The old one goes on working, and can now be revoked.
        this.ledger = snapshot.ledger().withoutRecentWrites().restoredInto(config, snapshot.adminGrant());
    }

    /** A damaged backup is refused before anything is written, and the cluster exists only once all its data does. */
    public static ClusterConfig into(ClusterFolder folder, Blueprint blueprint, Backup backup)
            throws IOException, InterruptedException, ExecutionException {
        backup.verify();
        try (var _ = folder.lock()) {
            return create(folder, blueprint, backup);
        }
    }

    private static ClusterConfig create(ClusterFolder folder, Blueprint blueprint, Backup backup)
            throws IOException, InterruptedException, ExecutionException {
        var snapshot = backup.snapshot();
        var lineage = backup.lineage();
        var end = Horizon.of(snapshot.ledger());
        var fresh = folder.prepare(blueprint, snapshot.keySeed(), snapshot.shards(), backup.id());
        var config = fresh.withLineage(lineage.continuedBy(fresh.id(), end.rows(), end.alerts(), end.lastPosition()));
        var restore =
                new Restore(snapshot, (shard, inOrder) -> backup.file(shard).read(inOrder), config);
        JobPool.run(config.members().size(), NODES_AT_ONCE, node -> {
            var graph = new GraphFolder(folder.dataFolder(node).resolve(GraphFolder.NAME));
            var disk = new FolderDisk(graph.edges(), EDGE_MEMORY_BYTES);
            try (var facts = FactFolder.open(graph.facts(), FACT_MEMORY_BYTES)) {
                return restore.layOut(node, disk, facts);
            }
        });
        folder.complete(config, blueprint.tls());
        return config;
    }

    /** Fills one node's empty stores. */
    public Checkpoint layOut(int node, Disk disk, FactStore facts) throws IOException {
        int[] shards = ledger.placement().shardsOf(node).stream().toArray();
        var edges = RunEdgeStore.open(disk, new Keys(config.keySeed(), config.shards()), new byte[0]);
        edges.announce(ledger.announcedThrough(), new long[0]);
        for (int shard : shards) {
            load(shard, edges.load(shard), facts);
        }
        var checkpoint =
                new Checkpoint(config.id().toString(), ledger, edges.freeze().get(), shards);
        checkpoint.writeTo(disk, facts);
        return checkpoint;
    }

    private void load(int shard, EdgeStore.Loader edges, FactStore facts) throws IOException {
        parts.read(shard, part -> {
            if (part.edges() != null) {
                edges.append(part.edges());
            } else {
                facts.write(part.facts());
            }
        });
        edges.finish();
    }
}
