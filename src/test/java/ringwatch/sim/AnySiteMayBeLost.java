package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.Collections;
import java.util.List;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;

/**
 * In a cluster that was created over three sites, none ever has three seats, and each shard can be had from disks in two of them.
 * No story renames the sites of such a cluster.
 */
final class AnySiteMayBeLost implements Checker {
    private final Witness witness;
    private final SimulatedLog log;
    private final List<Host> hosts;
    private final ClusterConfig config;
    private final boolean isPromised;
    private List<?> checked = List.of();

    AnySiteMayBeLost(Witness witness, SimulatedLog log, List<Host> hosts, ClusterConfig config) {
        this.witness = witness;
        this.log = log;
        this.hosts = hosts;
        this.config = config;
        this.isPromised = new Sites(config.members()).binds();
    }

    @Override
    public void look() {
        var placement = witness.placement();
        var state = List.of(placement.version(), witness.trimmedThrough, log.seats());
        if (!isPromised || state.equals(checked)) {
            return;
        }
        checked = state;
        for (var seats : List.of(placement.seats(), log.seats())) {
            var sites = seats.stream().map(this::siteOf).toList();
            require(
                    sites.stream().allMatch(site -> Collections.frequency(sites, site) < 3),
                    "No site has three seats",
                    seats);
        }
        var onDisk = hosts.stream()
                .map(host -> ThreeDisksHoldEachShard.shardsOnDisk(host, witness, config))
                .toList();
        for (int i = 0; i < config.shards(); i++) {
            int shard = i;
            var holders = placement.copies().get(shard).stream()
                    .filter(node -> onDisk.get(node).get(shard))
                    .toList();
            require(
                    holders.stream().map(this::siteOf).distinct().count() > 1,
                    "No site has every copy of a shard",
                    shard,
                    holders);
        }
    }

    private char siteOf(int node) {
        return hosts.get(node).shape.sites().charAt(node);
    }
}
