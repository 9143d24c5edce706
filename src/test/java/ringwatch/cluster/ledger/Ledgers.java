package ringwatch.cluster.ledger;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.UUID;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Mirrors;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;

public final class Ledgers {
    private Ledgers() {}

    /** Of a new cluster with one shard. */
    public static Ledger ofNodes(int count) {
        return of(count, 1);
    }

    public static Ledger of(int count, int shards) {
        return of(count, shards, 0);
    }

    public static Ledger of(int count, int shards, int mirrors) {
        var members = IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "node" + id, 1, true))
                .toList();
        var config = new ClusterConfig(
                new UUID(0, 0),
                0,
                shards,
                Currency.getInstance("EUR"),
                ZoneOffset.UTC,
                Mirrors.amongLast(mirrors, members),
                "",
                Duration.ZERO);
        return new Ledger(LedgerState.first(config).restoredInto(config, new Grant("", "admin", Grant.Role.ADMIN)));
    }
}
