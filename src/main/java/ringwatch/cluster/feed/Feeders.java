package ringwatch.cluster.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;

/** The members as sources of the log for one node. Those in its own site come first, and the nodes spread evenly over them. */
record Feeders(int self, Ledger ledger, Presence presence, Leadership leadership) {
    /** The ledger's seats may be long out of date on a node that was away, so those who claim one count too. */
    List<Integer> known() {
        var claimants = presence.statuses().filter(NodeStatus::seated).map(NodeStatus::id);
        return Stream.concat(ledger.placement().seats().stream(), claimants)
                .distinct()
                .toList();
    }

    long furthestWritten() {
        return presence.statuses().mapToLong(NodeStatus::writtenIndex).max().orElse(0);
    }

    /**
     * For the live feed. The leader has enough to do, but if no follower shares its site, it feeds that site: notices wait for the
     * writers there, which are the first to have an entry. A mirror follows its original, so that it costs the members nothing.
     */
    OptionalInt usual() {
        int leader = leadership.current().node();
        int original = ledger.placement().mirrors().originalOf(self);
        if (original != self && original != leader && presence.isPrompt(original)) {
            return OptionalInt.of(original);
        }
        var isNear = nearness();
        var followers = ledger.placement().seats().stream()
                .filter(node -> node != leader && node != self && !isSpared(node))
                .toList();
        var near = shareOf(followers.stream().filter(isNear).toList());
        if (near.isPresent() || followers.stream().allMatch(isNear)) {
            return near;
        }
        return leader >= 0 && leader != self && isNear.test(leader) && presence.isPrompt(leader)
                ? OptionalInt.of(leader)
                : shareOf(followers);
    }

    /** For catching up: those that answer, with the leader last. */
    List<Integer> nearestFirst(boolean withOwnSeat) {
        int leader = leadership.current().node();
        var isNear = nearness();
        var others = known().stream()
                .filter(node -> node != self && !presence.isSilent(node))
                .toList();
        var order = new ArrayList<Integer>(withOwnSeat ? List.of(self) : List.of());
        for (var isNext : List.of(isNear, isNear.negate())) {
            int from = order.size();
            others.stream().filter(isNext).filter(node -> node != leader).forEach(order::add);
            Collections.rotate(order.subList(from, order.size()), placeInSite());
        }
        others.stream().filter(node -> node == leader).forEach(order::add);
        return order;
    }

    /** A graph node that has been lent a seat has enough to do, if a member of its site only keeps the log. */
    private boolean isSpared(int member) {
        var placement = ledger.placement();
        var sites = placement.sites();
        return !placement.isLogOnly(member)
                && placement.seats().stream()
                        .filter(other -> placement.isLogOnly(other) && presence.isPrompt(other))
                        .anyMatch(other -> sites.of(other).equals(sites.of(member)));
    }

    /** The nodes of a member that is not prompt are shared among those that are. */
    private OptionalInt shareOf(List<Integer> members) {
        var prompt = members.stream().filter(presence::isPrompt).toList();
        if (prompt.isEmpty()) {
            return OptionalInt.empty();
        }
        int place = placeInSite();
        int first = members.get(place % members.size());
        return OptionalInt.of(prompt.contains(first) ? first : prompt.get(place / members.size() % prompt.size()));
    }

    private int placeInSite() {
        var isNear = nearness();
        return (int) ledger.placement().members().stream()
                .filter(member -> member.id() < self && isNear.test(member.id()))
                .count();
    }

    /** Where no sites are named, all are near. */
    private Predicate<Integer> nearness() {
        var sites = ledger.placement().sites();
        return node -> sites.of(node).equals(sites.of(self));
    }
}
