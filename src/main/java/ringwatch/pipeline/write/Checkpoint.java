package ringwatch.pipeline.write;

import java.util.Arrays;
import java.util.BitSet;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;

/**
 * Where a node restarts from. The edge files that the manifest names hold the whole shards through the ledger's
 * announced position, and the facts on disk reach at least as far as the ledger.
 */
public record Checkpoint(String cluster, LedgerState ledger, byte[] manifest, int[] wholeShards) {
    public static final String FILE = "checkpoint";

    /** Rises with any change to the bytes of the ledger or the stores. Backups hold the same bytes, and share it. */
    public static final int FORMAT = 5;

    private static final Sealed<Checkpoint> SEALED = new Sealed<>(Checkpoint.class, FORMAT);

    /** The last one on the disk, or else the state of a node before the log's first entry. */
    public static Checkpoint readOrFirst(Disk disk, ClusterConfig config, int node) {
        var first = LedgerState.first(config);
        var checkpoint = disk.read(FILE)
                .map(Checkpoint::decode)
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

    public BitSet whole() {
        var whole = new BitSet();
        Arrays.stream(wholeShards).forEach(whole::set);
        return whole;
    }

    public void writeTo(Disk disk) {
        disk.replace(FILE, SEALED.seal(this));
    }

    private static Checkpoint decode(byte[] bytes) {
        return SEALED.open(bytes).orElseThrow(() -> new Damaged("The checkpoint fails its checksum"));
    }
}
