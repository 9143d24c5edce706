package ringwatch.cluster.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static java.util.stream.Collectors.toSet;

import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import ringwatch.base.config.Sites;
import ringwatch.cluster.ledger.Placement;

/**
 * Whether a site's copies fit into the other sites. It is all or nothing: the log is trimmed only once every shard has three
 * copies, so a part of them would only use up the room that the log then needs.
 *
 * @param capacity how many shards a node has room for, with those that it holds
 */
record SiteRoom(Placement placement, Sites sites, IntPredicate isUp, IntUnaryOperator capacity) {
    boolean fitsElsewhere(String site) {
        int shards = placement.copies().size();
        int mostInSite = shards * (sites.binds() ? Sites.MOST_IN_ONE : Placement.COPIES);
        var bySite = placement.holders().stream()
                .filter(node -> isUp.test(node) && !sites.of(node).equals(site))
                .collect(groupingBy(sites::of, summingInt(node -> Math.min(shards, capacity.applyAsInt(node)))));
        return bySite.values().stream()
                        .mapToInt(copies -> Math.min(mostInSite, copies))
                        .sum()
                >= Placement.COPIES * shards;
    }

    /** The sites that have no node up, and whose copies do not fit elsewhere. */
    Set<String> stranded() {
        return placement.members().stream()
                .map(member -> sites.of(member.id()))
                .distinct()
                .filter(site -> isAway(site) && !fitsElsewhere(site))
                .collect(toSet());
    }

    boolean isAway(String site) {
        return sites.areNamed()
                && placement.members().stream()
                        .noneMatch(member -> sites.of(member.id()).equals(site) && isUp.test(member.id()));
    }
}
