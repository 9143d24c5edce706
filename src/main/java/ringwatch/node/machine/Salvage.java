package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Volume;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.CheckpointFile;
import ringwatch.store.Damaged;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FactSalvage;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.edges.RunSalvage;

/**
 * Puts back, from stores that were set aside, every shard that still reads whole. So a rotten block costs the shard that it lies in,
 * and the node goes on serving the others. What is set aside stays: files are linked, and the checkpoint comes last.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    /** Earlier checkpoints go with facts that a first start still has to rewrite. */
    private static final int OLDEST_FORMAT = 5;

    private static final long MEMORY_BYTES = 32 << 20;

    /** The log goes on meanwhile, and may share the volume. A write that finds it full would end the node. */
    private static final long SPARED_BYTES = Volume.RESERVE_BYTES / 4;

    /** Of the shards that the checkpoint had. */
    record Result(BitSet kept, BitSet lost) {}

    private final Path asideEdges;
    private final Path asideFacts;
    private final GraphFolder into;
    private final BitSet kept = new BitSet();
    private final BitSet lost = new BitSet();
    private final List<String> edgeFiles = new ArrayList<>();
    private final List<String> segments = new ArrayList<>();

    /** The two folders must belong together, and the stores must be empty. */
    Salvage(Path asideEdges, Path asideFacts, GraphFolder into) {
        this.asideEdges = asideEdges;
        this.asideFacts = asideFacts;
        this.into = into;
    }

    /** Unless it keeps a shard, it may leave files in the stores that are of no use. So it may if it throws. */
    Result run(Volume ofFacts) throws IOException {
        long neededBytes = FactSalvage.bytesToCopy(asideFacts) + SPARED_BYTES;
        if (ofFacts.freeBytes() < neededBytes) {
            throw new IOException("That needs " + neededBytes + " bytes free in " + into.facts());
        }
        var disk = new FolderDisk(asideEdges);
        var found = new CheckpointFile(disk).read().filter(it -> FormatHistory.formatOf(it.ledger()) >= OLDEST_FORMAT);
        if (found.isPresent()) {
            var checkpoint = found.get();
            var runs = new RunSalvage(disk, checkpoint.manifest());
            try (var facts = new FactSalvage(asideFacts, into.facts())) {
                checkpoint.whole().stream().forEach(shard -> take(shard, runs, facts));
                facts.finish();
            }
            if (!kept.isEmpty()) {
                // The others have checksums and positions of their own.
                disk.list().stream()
                        .filter(name -> !RunSalvage.isRun(name) && !name.equals(Checkpoint.FILE))
                        .forEach(edgeFiles::add);
                putBack(new Checkpoint(
                        checkpoint.cluster(),
                        checkpoint.ledger(),
                        runs.manifestOf(kept),
                        kept.stream().toArray()));
            }
        }
        return new Result(kept, lost);
    }

    private void take(int shard, RunSalvage runs, FactSalvage facts) {
        try {
            var ofShard = runs.verify(shard);
            segments.addAll(facts.take(shard));
            edgeFiles.addAll(ofShard);
            kept.set(shard);
        } catch (Damaged damage) {
            LOG.warn("Shard {} is damaged: {}", shard, damage.getMessage());
            lost.set(shard);
        }
    }

    private void putBack(Checkpoint checkpoint) throws IOException {
        link(edgeFiles, asideEdges, into.edges());
        link(segments, asideFacts, into.facts());
        try (var facts = FactFolder.open(into.facts(), MEMORY_BYTES)) {
            checkpoint.writeTo(new FolderDisk(into.edges()), facts);
        }
    }

    private static void link(List<String> names, Path from, Path to) throws IOException {
        for (var name : names) {
            Files.createLink(to.resolve(name), from.resolve(name));
        }
        Folders.force(to);
    }
}
