package ringwatch.base.config;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import ringwatch.base.model.Member;

/**
 * Where the nodes are, and what follows from that for seats and copies. If the sites allow it, the rule <i>binds</i>: no site gets
 * more than two of the log's seats, or of a shard's three copies, so any one site may be lost. Otherwise both are only spread
 * as well as they can be. Until every node has its site, all count as one. It never changes.
 */
public final class Sites {
    /** Of seats, and of one shard's copies. */
    public static final int MOST_IN_ONE = 2;

    public static final String NAME_RULE = "1 to 32 letters, digits, dots, hyphens or underscores";
    private static final int FEWEST = 3;

    /** For the sake of a wider spread, a node of a small site may hold up to this many times the even share of the copies. */
    private static final int MOST_SHARES = 2;

    private final Map<Integer, String> byNode = new HashMap<>();

    /** The staying nodes of each site that is not lost. Mirrors count for nothing. */
    private final Map<String, List<Member>> present = new LinkedHashMap<>();

    private final List<Integer> unnamed;
    private final boolean binds;

    /** A site is lost once all of its nodes that are not leaving are declared so. */
    public Sites(List<Member> members, Collection<Integer> leaving, Set<Integer> declaredLost) {
        var staying = members.stream()
                .filter(member -> !leaving.contains(member.id()))
                .toList();
        unnamed = staying.stream()
                .filter(member -> member.site() == null)
                .map(Member::id)
                .toList();
        if (areNamed()) {
            members.forEach(member -> byNode.put(member.id(), requireNonNullElse(member.site(), "")));
        }
        staying.stream()
                .filter(member -> member.mirrorOf() == null)
                .forEach(member -> present.computeIfAbsent(of(member.id()), _ -> new ArrayList<>())
                        .add(member));
        present.values().removeIf(nodes -> nodes.stream().map(Member::id).allMatch(declaredLost::contains));
        binds = shortfall().isEmpty();
    }

    public Sites(List<Member> members) {
        this(members, List.of(), Set.of());
    }

    /** As it is kept: in small letters, so that one site is never taken for two. Empty if the text breaks the {@link #NAME_RULE}. */
    public static Optional<String> name(String text) {
        return Optional.of(text)
                .filter(name -> name.matches("[\\w.-]{1,32}"))
                .map(name -> name.toLowerCase(Locale.ROOT));
    }

    public boolean areNamed() {
        return unnamed.isEmpty();
    }

    /** Of those that are not lost, in the order of their first nodes. */
    public List<String> names() {
        return areNamed() ? List.copyOf(present.keySet()) : List.of();
    }

    public String of(int node) {
        return byNode.getOrDefault(node, "");
    }

    public int count(Collection<Integer> nodes, String site) {
        return (int) nodes.stream().filter(node -> of(node).equals(site)).count();
    }

    /** How many sites the nodes lie in. */
    public int spanOf(Collection<Integer> nodes) {
        return (int) nodes.stream().map(this::of).distinct().count();
    }

    public boolean binds() {
        return binds;
    }

    /** For people, unless the rule binds. */
    public Optional<String> warning() {
        return shortfall().map(why -> "Losing a site may lose saved transfers: " + why + ".");
    }

    /** Why the rule cannot bind. */
    public Optional<String> shortfall() {
        if (!areNamed()) {
            boolean isBegun = sizes(member -> member.site() != null).sum() > 0;
            return Optional.of(isBegun ? "nodes " + unnamed + " have no site" : "no sites are named");
        } else if (present.size() < FEWEST) {
            return Optional.of("with fewer than three sites, one has three of the log's five seats");
        } else if (placesFor(_ -> true) < ClusterConfig.LOG_SEATS) {
            return Optional.of(
                    "one site must have three of the log's five seats, since the others have only two nodes");
        } else if (placesFor(Member::holdsGraph) < Blueprint.COPIES) {
            return Optional.of("all nodes that hold the graph are in one site");
        }
        return Optional.empty();
    }

    /** Whether a move from one of these nodes to another node would raise that one's site above so many of them. */
    public boolean crowds(Collection<Integer> nodes, int from, int to, int most) {
        return !of(from).equals(of(to)) && count(nodes, of(to)) >= most;
    }

    /** Whether the rule lets one of these seats or copies move so. */
    public boolean allowsMove(Collection<Integer> nodes, int from, int to) {
        return !binds || !crowds(nodes, from, to, MOST_IN_ONE);
    }

    /** Whether a seat that was lent may go back. Where some site must have more than two, it may be the heir's as well as the lender's. */
    public boolean allowsReturn(Collection<Integer> seats, int from, int to) {
        return allowsMove(seats, from, to) && !crowds(seats, from, to, Math.max(MOST_IN_ONE, count(seats, of(from))));
    }

    /** The log goes to the seats that are named one step at a time. No step may crowd a site more than their end does. */
    public boolean allowsStep(Collection<Integer> seats, Collection<Integer> named, int from, int to) {
        return !crowds(seats, from, to, Math.max(MOST_IN_ONE, count(named, of(to))));
    }

    /** The same for a step that only adds a seat. */
    public boolean allowsJoin(Collection<Integer> seats, Collection<Integer> named, int to) {
        return count(seats, of(to)) < Math.max(MOST_IN_ONE, count(named, of(to)));
    }

    /** Six seats need four to go on. With three in one site, they would outlast the loss of fewer sites than five do. */
    public boolean allowsSix(Collection<Integer> seats) {
        return names().size() <= 1 || seats.stream().allMatch(node -> count(seats, of(node)) <= MOST_IN_ONE);
    }

    /** How many copies of a shard a site has at most while all is well: as few as spare the nodes of small sites. */
    public int usualCopies() {
        int holders = sizes(Member::holdsGraph).sum();
        int most = binds ? MOST_IN_ONE : Blueprint.COPIES;
        // Both sides are whole graphs, times the number of holders.
        return IntStream.range(1, most)
                .filter(copies -> sizes(Member::holdsGraph)
                                .map(size -> Math.min(copies * holders, MOST_SHARES * Blueprint.COPIES * size))
                                .sum()
                        >= Blueprint.COPIES * holders)
                .findFirst()
                .orElse(most);
    }

    /** The first nodes, passing over each that would be a site's third, as far as that leaves enough. */
    List<Member> firstSeats(int count) {
        record Ranked(int rank, Member member) {}
        return present.values().stream()
                .flatMap(nodes ->
                        nodes.stream().map(node -> new Ranked(Math.max(MOST_IN_ONE - 1, nodes.indexOf(node)), node)))
                .sorted(Comparator.comparingInt(Ranked::rank).thenComparingInt(ranked -> ranked.member.id()))
                .limit(count)
                .map(Ranked::member)
                .sorted(Comparator.comparingInt(Member::id))
                .toList();
    }

    private int placesFor(Predicate<Member> counts) {
        return sizes(counts).map(size -> Math.min(MOST_IN_ONE, size)).sum();
    }

    private IntStream sizes(Predicate<Member> counts) {
        return present.values().stream()
                .mapToInt(nodes -> (int) nodes.stream().filter(counts).count());
    }
}
