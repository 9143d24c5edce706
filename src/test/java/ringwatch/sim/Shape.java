package ringwatch.sim;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Lineage;
import ringwatch.base.config.Mirrors;
import ringwatch.base.model.Member;
import ringwatch.serve.backup.Horizon;

/**
 * The make of a simulated cluster.
 *
 * @param logOnly how many of the first nodes hold no graph
 * @param latecomers how many of the last nodes the cluster is created without
 * @param sites a letter for each node, or empty if none is named
 * @param mirrors how many of the last nodes are mirrors
 */
record Shape(
        int nodes,
        int logOnly,
        int shards,
        Duration checkpointEvery,
        Duration rebuildAfter,
        int latecomers,
        String sites,
        int mirrors) {
    static final Shape FIVE_NODES = new Shape(5, 0, 8, Duration.ofMillis(500), Duration.ofMinutes(10));

    /** One node to spare, and little patience with one that is away. */
    static final Shape SIX_IMPATIENT_NODES = new Shape(6, 0, 8, Duration.ofMillis(500), Duration.ofSeconds(1));

    Shape(int nodes, int logOnly, int shards, Duration checkpointEvery, Duration rebuildAfter) {
        this(nodes, logOnly, shards, checkpointEvery, rebuildAfter, 0, "", 0);
    }

    Shape withLatecomers(int count) {
        return new Shape(nodes + count, logOnly, shards, checkpointEvery, rebuildAfter, count, sites, mirrors);
    }

    Shape withShards(int count) {
        return new Shape(nodes, logOnly, count, checkpointEvery, rebuildAfter, latecomers, sites, mirrors);
    }

    Shape inSites(String letters) {
        return new Shape(nodes, logOnly, shards, checkpointEvery, rebuildAfter, latecomers, letters, mirrors);
    }

    Shape withMirrorsAmongLast(int count) {
        return new Shape(nodes, logOnly, shards, checkpointEvery, rebuildAfter, latecomers, sites, count);
    }

    List<Member> members() {
        var members = IntStream.range(0, nodes)
                .mapToObj(id -> new Member(
                        id, "simulated", 10 * id, id >= logOnly, sites.isEmpty() ? null : sites.substring(id, id + 1)))
                .toList();
        return Mirrors.amongLast(mirrors, members);
    }

    List<Member> added() {
        return members().subList(nodes - latecomers, nodes);
    }

    static Shape draw(Scheduler scheduler) {
        int nodes = scheduler.pick(List.of(5, 5, 5, 5, 5, 5, 6, 6, 7, 9));
        return new Shape(
                nodes,
                scheduler.chance(0.15) ? (int) scheduler.between(0, Math.min(5, nodes - 4)) : 0,
                scheduler.pick(List.of(1, 3, 5, 8, 12)),
                Duration.ofMillis(scheduler.between(150, 900)),
                scheduler.chance(0.25) ? Duration.ofMillis(scheduler.between(500, 1500)) : Duration.ofMinutes(10));
    }

    static Shape drawMirrored(Scheduler scheduler) {
        var plain = draw(scheduler);
        int mirrors = (int) scheduler.between(1, 5);
        return new Shape(plain.nodes + mirrors, plain.logOnly, plain.shards, plain.checkpointEvery, plain.rebuildAfter)
                .withMirrorsAmongLast(mirrors);
    }

    ClusterConfig config(long keySeed) {
        return config(keySeed, null);
    }

    ClusterConfig configIn(int format, long keySeed) {
        var usual = config(keySeed);
        return new ClusterConfig(
                usual.id(),
                keySeed,
                shards,
                usual.currency(),
                usual.zone(),
                usual.members(),
                usual.adminTokenHash(),
                rebuildAfter,
                null,
                usual.groupsOfThree(),
                usual.currentNamesOnly(),
                usual.lineage(),
                format,
                null);
    }

    ClusterConfig restoredConfig(long keySeed, Horizon fork) {
        var fresh = config(keySeed, new UUID(0, 1));
        return fresh.inheriting(
                Lineage.NONE.continuedBy(fresh.id(), fork.rows(), fork.alerts(), fork.lastPosition()),
                fresh.currentNamesOnly());
    }

    private ClusterConfig config(long keySeed, @Nullable UUID restoredFrom) {
        var members = members().subList(0, nodes - latecomers);
        return new ClusterConfig(
                new UUID(0, 0),
                keySeed,
                shards,
                Currency.getInstance("EUR"),
                ZoneOffset.UTC,
                members,
                "",
                rebuildAfter,
                restoredFrom);
    }
}
