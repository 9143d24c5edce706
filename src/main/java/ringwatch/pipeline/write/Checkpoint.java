package ringwatch.pipeline.write;

import java.util.Arrays;
import java.util.BitSet;
import ringwatch.base.config.ClusterConfig;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;

/**
 * Where a node restarts from. The edge files that the manifest names hold the whole shards through the ledger's
 * announced position, and the facts on disk reach at least as far as the ledger.
 */
public record Checkpoint(String cluster, LedgerState ledger, byte[] manifest, int[] wholeShards) {
    public static final String FILE = "checkpoint";

    /** The version of the file, which a backup's files share. What is in it says its own format. {@link CheckpointFile} has taken 6. */
    public static final int FORMAT = 5;

    /** For a node that starts: as {@link #readOrFirst}, once the facts have proved to be the ones that it was written with. */
    public static Checkpoint open(Disk disk, FactStore facts, ClusterConfig config, int node) {
        var checkpoint = readOrFirst(disk, config, node);
        new CheckpointFile(disk).claim(facts, config.shards());
        return checkpoint;
    }

    /** The last one on the disk, or else the state of a node before the log's first entry. */
    public static Checkpoint readOrFirst(Disk disk, ClusterConfig config, int node) {
        var first = LedgerState.first(config);
        var checkpoint = new CheckpointFile(disk)
                .read()
                .orElseGet(() -> new Checkpoint(
                        config.id().toString(),
                        first,
                        new byte[0],
                        first.placement().shardsOf(node).stream().toArray()));
        if (!checkpoint.cluster.equals(config.id().toString())) {
            throw new IllegalStateException("The data folder belongs to another cluster, " + checkpoint.cluster);
        }
        return checkpoint;
    }

    /** A node drops the shards that are not its own, so folders that were mixed up would cost copies on every machine. */
    public void requireOwnedBy(int node) {
        var foreign = whole();
        foreign.andNot(ledger.placement().shardsOf(node));
        if (!foreign.isEmpty()) {
            throw new IllegalStateException(
                    "The data folder belongs to another node: node " + node + " did not hold its shards " + foreign);
        }
    }

    public BitSet whole() {
        var whole = new BitSet();
        Arrays.stream(wholeShards).forEach(whole::set);
        return whole;
    }

    /** Flushes the facts, and then replaces the last checkpoint. */
    public void writeTo(Disk disk, FactStore facts) {
        new CheckpointFile(disk).write(this, facts);
    }
}
