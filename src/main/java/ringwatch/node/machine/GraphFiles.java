package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Volume;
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
    private final Function<Path, Volume> volumeOf;

    /** Is there from when the stores are set aside until all that can be is put back. */
    private final Path salvaging;

    /** The last damage for which a salvage found no cause. If it shows again, it lies where no salvage looks. */
    private @Nullable String unexplained;

    GraphFiles(Path graph) throws IOException {
        this(graph, Volume::of);
    }

    GraphFiles(Path graph, Function<Path, Volume> volumeOf) throws IOException {
        this.volumeOf = volumeOf;
        salvaging = graph.resolve("salvaging");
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
        Files.createFile(salvaging);
        Folders.force(folder.root());
        recover(latest, damage);
        endSalvage();
    }

    private void recover(int latest, Damaged damage) throws IOException {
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

    /** Before the stores are opened: does a salvage again that a stop has cut short. That may take minutes. */
    void resumeSalvage() throws IOException {
        if (Files.notExists(salvaging)) {
            return;
        }
        int latest = aside.numbers().reversed().stream().findFirst().orElse(0);
        if (latest > 0
                && Files.notExists(folder.edges().resolve(Checkpoint.FILE))
                && belongTogether(aside.edges(latest), aside.facts(latest))) {
            LOG.warn("This node was stopped while it put its sound shards back, and begins that again");
            aside.discardStores();
            var _ = salvage(latest);
        }
        endSalvage();
    }

    private void endSalvage() throws IOException {
        Files.delete(salvaging);
        Folders.force(folder.root());
    }

    /** Tells whether every shard proved sound. Whatever makes it fail, the node can still fetch all. */
    private boolean salvage(int number) throws IOException {
        try {
            var result =
                    new Salvage(aside.edges(number), aside.facts(number), folder).run(volumeOf.apply(folder.facts()));
            if (!result.kept().isEmpty()) {
                LOG.warn(
                        "{} of this node's shards are sound, and are put back. It fetches only {}",
                        result.kept().cardinality(),
                        result.lost());
                return result.lost().isEmpty();
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("No shard can be put back: {}", e.toString());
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
