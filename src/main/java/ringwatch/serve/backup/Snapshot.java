package ringwatch.serve.backup;

import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Lineage;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.ledger.LedgerState;

/**
 * All of a cluster but its shards: the ledger after one entry of the log, and the settings that give it its meaning.
 *
 * @param cluster its id. An earlier release's has none, and its ledger lacks what a replay needs
 * @param currentNamesOnly as in its {@link ClusterConfig}
 */
public record Snapshot(
        long keySeed,
        int shards,
        String currency,
        String zone,
        String adminTokenHash,
        LedgerState ledger,
        @Since(4) @Nullable String cluster,
        @Since(4) boolean currentNamesOnly) {
    public static final Sealed<Snapshot> SEALED = new Sealed<>(Snapshot.class, Manifest.FORMAT);

    public static Snapshot of(ClusterConfig config, LedgerState ledger) {
        return new Snapshot(
                config.keySeed(),
                config.shards(),
                config.currency().getCurrencyCode(),
                config.zone().getId(),
                config.adminTokenHash(),
                ledger,
                config.id().toString(),
                !config.mayHaveOldNames());
    }

    /**
     * Whether it shows more restores than are noted. The first two releases noted none, but each restore has left the admin
     * token of the cluster before it. Since format 4 the cluster itself makes up for them.
     */
    boolean hasRestoresBeyond(Lineage noted) {
        var own = adminGrant();
        long left = ledger.grants().stream()
                .filter(grant -> grant.role() == own.role() && grant.name().equals(own.name()))
                .count();
        return FormatHistory.formatOf(ledger) < 4 && left > noted.forks().size();
    }

    /** If so, a restored cluster need not read all its data for names to respell. */
    boolean hasOnlyTodaysNames() {
        return currentNamesOnly && FormatHistory.formatOf(ledger) >= ClusterConfig.FORMAT_OF_NAMES;
    }

    /** The token of the cluster's folder, as a restored cluster knows it. */
    public Grant adminGrant() {
        return new Grant(adminTokenHash, "admin", Grant.Role.ADMIN);
    }
}
