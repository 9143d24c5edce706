package ringwatch.node.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.CheckpointFile;
import ringwatch.store.Damaged;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.disk.SetAside;

/** What becomes of a node's stores between its starts. The same cause may have struck every copy, so nothing that was stored is deleted here. */
final class GraphFiles {
    private static final Logger LOG = LoggerFactory.getLogger(GraphFiles.class);

    final GraphFolder folder;
    final SetAside aside;

    /** The last damage for which a salvage found no cause. If it shows again, it lies where no salvage looks. */
    private @Nullable String unexplained;

    GraphFiles(Path graph) throws IOException {
        folder = new GraphFolder(graph);
        aside = new SetAside(folder);
        aside.resume();
    }

    /** A look that fails is no damage, and stops the node with its cause. */
    static FactFolder openFacts(GraphFolder graph, long memoryBytes) {
        var edges = new FolderDisk(graph.edges());
        if (FactFolder.existsIn(graph.facts())) {
            new CheckpointFile(edges).verify(FactFolder.labelIn(graph.facts()));
        } else if (edges.read(Checkpoint.FILE).isPresent()) {
            throw new Damaged("There is a checkpoint, but its facts are missing from " + graph.facts());
        }
        return FactFolder.open(graph.facts(), memoryBytes);
    }

    /**
     * If one store was away at an earlier start, as on a volume that was not mounted, it now finds the other again. Stores that were
     * refused as a pair look for nothing, since any match would be the same checkpoint once more.
     */
    void onDamaged(Damaged damage) throws IOException {
        int latest = aside.add();
        LOG.warn(
                "{}. This node's copies are set aside in {} and {}, until it has fetched them from the other nodes",
                damage.getMessage(),
                aside.edges(latest),
                aside.facts(latest));
        if (belongTogether(aside.edges(latest), aside.facts(latest))) {
            var what = String.valueOf(damage.getMessage());
            boolean isHopeless = damage instanceof Damaged.Outrun || what.equals(unexplained);
            unexplained = !isHopeless && salvage(latest) ? what : null;
            return;
        }
        for (int earlier : aside.numbers().headSet(latest).reversed()) {
            if (reunite(earlier, latest) || reunite(latest, earlier)) {
                return;
            }
        }
    }

    /** Tells whether every shard proved sound. */
    private boolean salvage(int number) throws IOException {
        try {
            var result = new Salvage(aside.edges(number), aside.facts(number), folder).run();
            if (!result.kept().isEmpty()) {
                LOG.warn(
                        "{} of this node's shards are sound, and are put back. It fetches only {}",
                        result.kept().cardinality(),
                        result.lost());
                return result.lost().isEmpty();
            }
        } catch (Damaged | IOException | UncheckedIOException e) {
            LOG.warn("No shard can be put back: {}", e.getMessage());
        }
        aside.discardStores();
        return false;
    }

    private boolean reunite(int edges, int facts) throws IOException {
        if (!belongTogether(aside.edges(edges), aside.facts(facts))) {
            return false;
        }
        LOG.warn("{} and {} belong together, and are put back", aside.edges(edges), aside.facts(facts));
        aside.putBack(edges, facts);
        return true;
    }

    private static boolean belongTogether(Path edges, Path facts) {
        try {
            return FactFolder.existsIn(facts)
                    && new CheckpointFile(new FolderDisk(edges)).goesWith(FactFolder.labelIn(facts));
        } catch (Damaged _) {
            return false;
        }
    }
}
