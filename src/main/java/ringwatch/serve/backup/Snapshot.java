package ringwatch.serve.backup;

import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Grant;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.LedgerState;

/** All of a cluster but its shards: the ledger after one entry of the log, and the settings that give it its meaning. */
public record Snapshot(
        long keySeed, int shards, String currency, String zone, String adminTokenHash, LedgerState ledger) {
    public static final Sealed<Snapshot> SEALED = new Sealed<>(Snapshot.class, Manifest.FORMAT);

    public static Snapshot of(ClusterConfig config, LedgerState ledger) {
        return new Snapshot(
                config.keySeed(),
                config.shards(),
                config.currency().getCurrencyCode(),
                config.zone().getId(),
                config.adminTokenHash(),
                ledger.withoutRecentWrites());
    }

    /** The token of the cluster's folder, as a restored cluster knows it. */
    public Grant adminGrant() {
        return new Grant(adminTokenHash, "admin", Grant.Role.ADMIN);
    }
}
