package ringwatch.write;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;
import ringwatch.config.ClusterConfig;
import ringwatch.graph.Damaged;
import ringwatch.graph.Disk;
import ringwatch.ledger.LedgerState;
import ringwatch.model.Invariant;
import ringwatch.wire.Codec;

/**
 * Where a node restarts from. The edge files that the manifest names hold the whole shards through the ledger's
 * announced position, and the facts on disk reach at least as far as the ledger.
 */
public record Checkpoint(String cluster, LedgerState ledger, byte[] manifest, int[] wholeShards) {
    public static final String FILE = "checkpoint";

    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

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

    void writeTo(Disk disk) {
        var body = CODEC.encode(this);
        var file = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(0)
                .putInt(FORMAT)
                .put(body);
        disk.replace(FILE, file.putInt(0, checksum(file.array())).array());
    }

    private static Checkpoint decode(byte[] bytes) {
        var file = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || file.getInt() != checksum(bytes)) {
            throw new Damaged("The checkpoint fails its checksum");
        }
        int format = file.getInt();
        Invariant.check(format == FORMAT, "the checkpoint's format is one that this release reads", format);
        return CODEC.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    }

    private static int checksum(byte[] file) {
        var crc = new CRC32C();
        crc.update(file, Integer.BYTES, file.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
