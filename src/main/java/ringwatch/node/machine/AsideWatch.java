package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.store.disk.SetAside;

/** Deletes the files that are set aside, once they cannot be the last good copy of any shard. It lasts for one start. */
final class AsideWatch {
    private static final Logger LOG = LoggerFactory.getLogger(AsideWatch.class);

    /** A cause that strikes several copies at once has shown in their statuses by then. */
    private static final long VOUCH_NANOS = Nanos.seconds(3);

    private final SetAside aside;
    private final int shards;
    private final Map<Volume, Long> bytes;
    private volatile boolean isOver;
    private long lackedOneNanos;
    private long lackedTwoNanos;

    AsideWatch(SetAside aside, Function<Path, Volume> volumeOf, int shards, long nowNanos) throws IOException {
        this.aside = aside;
        this.shards = shards;
        bytes = aside.bytes(volumeOf);
        isOver = aside.numbers().isEmpty();
        lackedOneNanos = nowNanos;
        lackedTwoNanos = nowNanos;
    }

    /** Given this node's status, and those of the others that were heard from lately. */
    void look(NodeStatus own, List<NodeStatus> peers, long nowNanos) {
        if (isOver) {
            return;
        }
        // Of all shards, since nothing sound says which ones the files held.
        long fewest = IntStream.range(0, shards)
                .filter(shard -> !hasOnDisk(own, shard))
                .mapToLong(shard ->
                        peers.stream().filter(peer -> vouchesFor(peer, shard)).count())
                .min()
                .orElse(0);
        lackedOneNanos = fewest < 1 ? nowNanos : lackedOneNanos;
        lackedTwoNanos = fewest < 2 ? nowNanos : lackedTwoNanos;
        boolean needsRoom =
                bytes.entrySet().stream().anyMatch(taken -> taken.getKey().freeBytes() < taken.getValue());
        if (own.ready()) {
            delete("this node's shards are whole again");
        } else if (needsRoom && nowNanos - lackedTwoNanos >= VOUCH_NANOS) {
            delete("their replacement needs the room, and two other nodes have each shard on disk");
        } else if (needsRoom
                && own.shortage().equals(Headroom.DISKS_FULL)
                && nowNanos - lackedOneNanos >= VOUCH_NANOS) {
            // Or two bad disks that share a shard, and are over half full, could never heal.
            delete("their replacement needs the room, a disk is nearly full, and another node has each shard on disk");
        }
    }

    /** From any thread. A fetch could fill such a volume, and so end the node, before the others have vouched for long enough. */
    boolean isInTheWay() {
        return !isOver
                && bytes.entrySet().stream()
                        .anyMatch(
                                taken -> taken.getKey().freeBytes() < Math.min(taken.getValue(), Volume.RESERVE_BYTES));
    }

    private void delete(String why) {
        isOver = true;
        try {
            aside.deleteAll();
            LOG.info("Deleted the files that were set aside, since {}", why);
        } catch (IOException e) {
            LOG.warn("Cannot delete the files that were set aside, which are no longer needed", e);
        }
    }

    /** Until it is ready, its checkpoint may be from an old disk, and of no use since the log was trimmed. */
    private static boolean vouchesFor(NodeStatus peer, int shard) {
        return peer.ready() && hasOnDisk(peer, shard);
    }

    private static boolean hasOnDisk(NodeStatus status, int shard) {
        return Arrays.binarySearch(status.durableShards(), shard) >= 0;
    }
}
