package ringwatch.cluster.ledger;

import java.util.UUID;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Lineage;
import ringwatch.base.wire.Formats;

/** Settings for tests that need a cluster's shape and no cluster. */
public final class Clusters {
    private Clusters() {}

    public static ClusterConfig of(int nodes) {
        return of(nodes, Formats.NEWEST);
    }

    public static ClusterConfig of(int nodes, int format) {
        var blueprint = Blueprint.loopback(nodes, Blueprint.DEFAULT_BASE_PORT);
        return new ClusterConfig(
                new UUID(0, 0),
                1,
                blueprint.shards(),
                blueprint.currency(),
                blueprint.zone(),
                blueprint.members(),
                "",
                blueprint.rebuildAfter(),
                null,
                true,
                true,
                Lineage.NONE,
                format,
                null);
    }
}
