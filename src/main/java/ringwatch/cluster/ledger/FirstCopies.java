package ringwatch.cluster.ledger;

import static ringwatch.cluster.ledger.Placement.COPIES;
import static ringwatch.cluster.ledger.Placement.MIN_NODES_FOR_ZONES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;

/** Where the shards of a new cluster lie. Its log replays from there, so what this gives for given settings must never change. */
final class FirstCopies {
    private FirstCopies() {}

    static List<List<Integer>> of(ClusterConfig config, List<Integer> holders) {
        var sites = new Sites(config.members());
        if (sites.names().size() > 1) {
            return inSites(holders, config.shards(), sites);
        }
        return Boolean.TRUE.equals(config.groupsOfThree()) && holders.size() >= MIN_NODES_FOR_ZONES
                ? inGroups(holders, config.shards())
                : inTurn(holders, config.shards());
    }

    /**
     * McNaughton's wrap-around rule. The copies are dealt out as evenly as the sites allow, lined up site by site and node by node,
     * and the line is cut in three. Each shard takes the same place in every third, so a stretch that is no longer than a third
     * meets no shard twice.
     */
    private static List<List<Integer>> inSites(List<Integer> holders, int shards, Sites sites) {
        int mostInSite = sites.usualCopies() * shards;
        var load = new int[Collections.max(holders) + 1];
        var siteLoad = new HashMap<String, Integer>();
        var line = new ArrayList<Integer>();
        while (line.size() < COPIES * shards) {
            int emptiest = holders.stream()
                    .filter(node -> load[node] < shards && siteLoad.getOrDefault(sites.of(node), 0) < mostInSite)
                    .min(Comparator.comparingInt(node -> load[node]))
                    .orElseThrow();
            load[emptiest]++;
            siteLoad.merge(sites.of(emptiest), 1, Integer::sum);
            line.add(emptiest);
        }
        line.sort(Comparator.comparing(sites::of).thenComparingInt(node -> node));
        return IntStream.range(0, shards)
                .mapToObj(shard -> List.of(line.get(shard), line.get(shards + shard), line.get(2 * shards + shard)))
                .toList();
    }

    /**
     * Three neighbours, one of each zone, hold the same shards. If one or two nodes are left over, the last four or five
     * stand in a circle, and each shares a smaller group with the next two. Each shard goes to the emptiest group.
     */
    private static List<List<Integer>> inGroups(List<Integer> holders, int shards) {
        int left = holders.size() % COPIES;
        int grouped = left == 0 ? holders.size() : holders.size() - left - COPIES;
        var circle = holders.subList(grouped, holders.size());
        var groups = Stream.concat(
                        holders.stream().limit(grouped).gather(Gatherers.windowFixed(COPIES)),
                        Collections.nCopies(2, circle).stream()
                                .flatMap(List::stream)
                                .gather(Gatherers.windowSliding(COPIES))
                                .limit(circle.size()))
                .map(group -> group.stream()
                        .sorted(Comparator.comparingInt(Placement::zone))
                        .toList())
                .toList();
        var load = new int[Collections.max(holders) + 1];
        var copies = new ArrayList<List<Integer>>();
        while (copies.size() < shards) {
            var emptiest = Collections.min(
                    groups,
                    Comparator.comparingInt(
                            group -> group.stream().mapToInt(node -> load[node]).sum()));
            emptiest.forEach(node -> load[node]++);
            copies.add(emptiest);
        }
        return List.copyOf(copies);
    }

    private static List<List<Integer>> inTurn(List<Integer> holders, int shards) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> IntStream.range(0, COPIES)
                        .mapToObj(copy -> firstHolder(holders, shard, copy))
                        .toList())
                .toList();
    }

    private static int firstHolder(List<Integer> holders, int shard, int copy) {
        if (holders.size() < MIN_NODES_FOR_ZONES) {
            return holders.get((shard * COPIES + copy) % holders.size());
        }
        var zone = holders.stream().filter(node -> Placement.zone(node) == copy).toList();
        return zone.get(shard % zone.size());
    }
}
