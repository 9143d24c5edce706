package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.Collections;
import java.util.List;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.cluster.ledger.Placement;

/**
 * In a cluster that was created over three sites, none ever has three seats, and each shard can be had from disks in two of them.
 * Only an operator's word on a whole site excuses a third seat, until the site is back and the seat has gone back.
 * No story renames the sites of such a cluster.
 */
final class AnySiteMayBeLost implements Checker {
    private final Witness witness;
    private final SimulatedLog log;
    private final List<Host> hosts;
    private final ClusterConfig config;
    private final boolean isPromised;
    private List<?> checked = List.of();
    private List<Integer> lost = List.of();
    private boolean isExcused;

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
        require(
                placement.lost().stream()
                        .allMatch(node ->
                                lost.contains(node) || log.declaredLost().contains(node)),
                "Only a node that was declared lost, and has not been back, is entered as lost",
                placement.lost());
        lost = placement.lost();
        boolean isSiteGivenUp = hosts.stream().anyMatch(host -> isGivenUp(siteOf(host.id)));
        int most = Math.max(mostInOneSite(placement.seats()), mostInOneSite(log.seats()));
        isExcused = isSiteGivenUp || (isExcused && most > 2);
        require(most <= (isExcused ? 3 : 2), "No site has too many seats", placement.seats(), log.seats());
        checkCopies(placement);
    }

    private boolean isGivenUp(char site) {
        return hosts.stream()
                .filter(host -> siteOf(host.id) == site)
                .allMatch(host -> log.declaredLost().contains(host.id));
    }

    private int mostInOneSite(List<Integer> seats) {
        var sites = seats.stream().map(this::siteOf).toList();
        return sites.stream()
                .mapToInt(site -> Collections.frequency(sites, site))
                .max()
                .orElse(0);
    }

    private void checkCopies(Placement placement) {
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
