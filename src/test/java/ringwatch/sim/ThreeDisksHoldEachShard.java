package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.BitSet;
import java.util.List;
import ringwatch.base.config.ClusterConfig;
import ringwatch.cluster.ledger.Placement;
import ringwatch.pipeline.write.Checkpoint;

/** Whenever the log is trimmed or a shard moves, three of each shard's nodes could restart from their disks and the log. */
final class ThreeDisksHoldEachShard implements Checker {
    private final Witness witness;
    private final List<Host> hosts;
    private final ClusterConfig config;
    private long trimmedThrough;
    private long placementVersion;

    ThreeDisksHoldEachShard(Witness witness, List<Host> hosts, ClusterConfig config) {
        this.witness = witness;
        this.hosts = hosts;
        this.config = config;
    }

    @Override
    public void look() {
        var placement = witness.placement();
        if (trimmedThrough == witness.trimmedThrough && placementVersion == placement.version()) {
            return;
        }
        trimmedThrough = witness.trimmedThrough;
        placementVersion = placement.version();
        var onDisk =
                hosts.stream().map(host -> shardsOnDisk(host, witness, config)).toList();
        for (int i = 0; i < config.shards(); i++) {
            int shard = i;
            var holders = placement.copies().get(shard).stream()
                    .filter(node -> onDisk.get(node).get(shard))
                    .toList();
            require(
                    holders.size() >= Placement.COPIES,
                    "Three disks hold each shard as far as the log is trimmed",
                    shard,
                    holders);
        }
    }

    /** A disk that was spoilt counts as holding all, since nobody may have noticed yet. */
    static BitSet shardsOnDisk(Host host, Witness witness, ClusterConfig config) {
        if (host.drive.wasSpoilt) {
            return witness.placement().shardsOf(host.id);
        }
        var checkpoint = Checkpoint.readOrFirst(host.drive.disk, config, host.id);
        return checkpoint.ledger().index() >= witness.trimmedThrough ? checkpoint.whole() : new BitSet();
    }
}
