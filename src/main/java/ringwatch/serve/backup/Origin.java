package ringwatch.serve.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.files.Folders;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Placement;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.CheckpointFile;
import ringwatch.serve.archive.ArchiveReader;
import ringwatch.serve.shelf.Shelf;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;

/** What a cluster is restored from: a backup, and perhaps an archive to replay on top of it. */
public record Origin(Backup backup, @Nullable Shelf archive) {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int MOST_NODES_AT_ONCE = 8;
    private static final int MOST_SHARDS_AT_ONCE = 4;
    private static final long MOST_RECENT_BYTES = 256 << 20;
    private static final long FACT_MEMORY_BYTES = 256 << 20;

    /** All nodes' edges together may be many times this machine's memory, so the runs stay on disk. */
    private static final long EDGE_MEMORY_BYTES = 0;

    /** Lies in a node's graph folder while a restore fills it. The next restore may then clear that folder. */
    private static final String UNFINISHED = "restoring";

    /** Where the replay ends, so that every host restores the same. It has no end without an archive. */
    private record Plan(String cluster, Replay.@Nullable End end) {
        static final Sealed<Plan> SEALED = new Sealed<>(Plan.class, 1);
    }

    /** Fails unless the keys open the archive too, and names what is plain: nothing proves that the cluster wrote that. */
    public List<String> unencrypted() throws IOException {
        var plain = new ArrayList<String>();
        if (!backup.vault().encrypts()) {
            plain.add("backup");
        }
        if (archive != null && !ArchiveReader.isEncrypted(archive, backup.vault())) {
            plain.add("archive");
        }
        return plain;
    }

    /**
     * Makes a new cluster's folder, and gives the archive's survey. Damage is refused before anything is written, and the cluster
     * exists only once all its data does.
     *
     * @param onHosts writes no data and reads no shard, since each host will {@link #restoreNode} its own
     */
    public Optional<Replay.Survey> restoreInto(
            ClusterFolder folder, Blueprint blueprint, long untilPosition, boolean onHosts)
            throws IOException, InterruptedException, ExecutionException {
        var snapshot = backup.snapshot();
        var survey = archive == null ? null : Replay.survey(snapshot, archive, backup.vault(), untilPosition);
        backup.verify(IntStream.range(0, onHosts ? 0 : snapshot.shards()).toArray());
        try (var _ = folder.lock()) {
            var fork = survey == null ? Horizon.of(snapshot.ledger()) : survey.shared();
            var fresh = folder.prepare(blueprint, snapshot.keySeed(), snapshot.shards(), backup.id());
            var config = fresh.inheriting(
                    backup.lineage().continuedBy(fresh.id(), fork.rows(), fork.alerts(), fork.lastPosition()),
                    snapshot.hasOnlyTodaysNames());
            var end = survey == null ? null : survey.end();
            if (end != null || onHosts) {
                folder.writeRestorePlan(Plan.SEALED.seal(new Plan(config.id().toString(), end)));
            }
            int nodes = config.members().size();
            int atOnce = Math.min(nodes, Math.min(CORES, MOST_NODES_AT_ONCE));
            JobPool.run(
                    onHosts ? 0 : nodes,
                    atOnce,
                    node -> layOut(config, end, node, graphIn(folder.dataFolder(node)), atOnce));
            folder.complete(config, blueprint.tls());
        }
        return Optional.ofNullable(survey);
    }

    /** Whether a cluster was made from this, and got all that this would give it. It reads the archive as a restore does. */
    public boolean isThatOf(ClusterFolder folder, long untilPosition) throws IOException {
        var end = planIn(folder).map(Plan::end).orElse(null);
        if (!backup.id().equals(folder.config().restoredFrom())) {
            return false;
        } else if (end == null || archive == null) {
            return end == null && archive == null;
        } else if (end.untilPosition() != untilPosition) {
            return false;
        }
        var survey = Replay.survey(backup.snapshot(), archive, backup.vault(), untilPosition);
        var restored = folder.config().lineage().forks().getLast();
        var offered = survey.shared();
        // The archive of an idle cluster grows too.
        boolean addsNothing = offered.lastPosition() == restored.positions()
                && offered.rows() == restored.rows()
                && offered.alerts() == restored.alerts();
        return survey.end().equals(end) || (survey.end().index() > end.index() && addsNothing);
    }

    /** Writes one node's data, from its own shards' files. It begins again after a crash, and returns false if the node has all its shards. */
    public boolean restoreNode(ClusterFolder folder, int node, Path data)
            throws IOException, InterruptedException, ExecutionException {
        var config = folder.config();
        if (!backup.id().equals(config.restoredFrom())) {
            throw new IOException("The cluster in " + folder.dir()
                    + " was not made from this backup. Give the one that `init --restore` had");
        }
        var end = planIn(folder)
                .orElseThrow(() -> new IOException("Copy the restore.plan that `init` wrote to " + folder.dir()))
                .end;
        if ((end == null) != (archive == null)) {
            throw new IOException(
                    end == null
                            ? "The cluster was made without an archive. Leave --archive out"
                            : "The cluster was made with an archive. Give it with --archive");
        }
        var graph = graphIn(data);
        var disk = new FolderDisk(graph.edges());
        var marker = graph.root().resolve(UNFINISHED);
        var found = Checkpoint.readOrFirst(disk, config, node);
        found.requireOwnedBy(node);
        boolean hasRun = found.ledger().index() > 0;
        var lacking = lackingFrom(found, config, node);
        if (!lacking.isEmpty()
                && found.ledger().lastPosition()
                        > config.lineage().forks().getLast().positions()) {
            throw new IOException("Node " + node + " lacks the shards " + lacking
                    + ", but it has run, and the cluster has saved more since."
                    + " Start it, and it fetches them. If no other node has them, move " + graph.root()
                    + " away, and run this again");
        }
        boolean isDue = !hasRun || !lacking.isEmpty();
        if (isDue) {
            backup.verify(Placement.first(config).shardsOf(node).stream().toArray());
            clear(graph, hasRun || Files.exists(marker) || isOfFirstStart(graph));
            layOut(config, end, node, graph, 1);
        }
        Files.deleteIfExists(marker);
        return isDue;
    }

    /** A node that was started before its restore has a checkpoint too, with whatever shards it could fetch. */
    private static BitSet lackingFrom(Checkpoint checkpoint, ClusterConfig config, int node) {
        var lacking = Placement.first(config).shardsOf(node);
        lacking.and(checkpoint.ledger().placement().shardsOf(node));
        lacking.andNot(checkpoint.whole());
        return lacking;
    }

    /** A node that could fetch nothing has no checkpoint, and the label of its facts says that it never had one. */
    private static boolean isOfFirstStart(GraphFolder graph) {
        return FactFolder.existsIn(graph.facts())
                && FactFolder.labelIn(graph.facts())
                        .filter(CheckpointFile::needsNone)
                        .isPresent();
    }

    private Checkpoint layOut(
            ClusterConfig config, Replay.@Nullable End end, int node, GraphFolder graph, int nodesAtOnce)
            throws IOException {
        var effort = new Restore.Effort(
                Math.clamp(CORES / nodesAtOnce, 1, MOST_SHARDS_AT_ONCE),
                Math.min(MOST_RECENT_BYTES, HeapBudget.HEAP_BYTES / 8 / nodesAtOnce));
        var restore = new Restore(
                backup.snapshot(), (shard, inOrder) -> backup.file(shard).read(inOrder), config, effort);
        var disk = new FolderDisk(graph.edges(), EDGE_MEMORY_BYTES);
        try (var facts = FactFolder.open(graph.facts(), FACT_MEMORY_BYTES)) {
            return archive == null || end == null
                    ? restore.layOut(node, disk, facts)
                    : restore.layOut(node, disk, facts, archive, backup.vault(), end);
        }
    }

    /** A host that served another cluster may still have that one's plan. */
    private static Optional<Plan> planIn(ClusterFolder folder) throws IOException {
        var file = folder.restorePlan();
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        var plan = Plan.SEALED
                .open(Files.readAllBytes(file))
                .orElseThrow(() -> new IOException(file + " fails its checksum"));
        return Optional.of(plan)
                .filter(_ -> plan.cluster.equals(folder.config().id().toString()));
    }

    private static GraphFolder graphIn(Path data) {
        return new GraphFolder(data.resolve(GraphFolder.NAME));
    }

    /** The checkpoint goes first, so that no crash leaves one without its files. */
    private static void clear(GraphFolder graph, boolean isReplaceable) throws IOException {
        var stores = List.of(graph.edges(), graph.facts());
        for (var store : stores) {
            if (!isReplaceable && !new FolderDisk(store).list().isEmpty()) {
                throw new IOException(store + " has files that no restore wrote. Move them away, and run this again");
            }
        }
        Files.write(graph.root().resolve(UNFINISHED), new byte[0]);
        Folders.force(graph.root());
        Files.deleteIfExists(graph.edges().resolve(Checkpoint.FILE));
        Folders.force(graph.edges());
        for (var store : stores) {
            var disk = new FolderDisk(store);
            disk.list().forEach(disk::delete);
        }
    }
}
