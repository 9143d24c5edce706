package ringwatch.cluster.ledger;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Mirrors;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.base.model.Since;

/**
 * Who the nodes are, which hold the log's seats, and which hold each shard.
 *
 * @param seats five or six. One whose node is lost stays its own, and is empty until that returns or another can take it
 * @param copies for each shard, its nodes. While it moves or is lent there are more than three: the last three are to stay
 * @param retired every node that was ever told to leave. It stays a member until its shards and its seat have moved
 * @param lost the members that an operator has declared lost, and that no leader has heard since
 */
public record Placement(
        long version,
        List<Member> members,
        List<Integer> seats,
        List<List<Integer>> copies,
        List<Integer> retired,
        @Since(6) List<Integer> lost) {
    public static final int COPIES = 3;

    /** With fewer nodes than this, zones would be too uneven, and a search has few peers anyway. */
    public static final int MIN_NODES_FOR_ZONES = 9;

    /** With no node lost. */
    public Placement(
            long version,
            List<Member> members,
            List<Integer> seats,
            List<List<Integer>> copies,
            List<Integer> retired) {
        this(version, members, seats, copies, retired, List.of());
    }

    public static Placement first(ClusterConfig config) {
        return new Placement(
                0,
                config.members(),
                config.firstNamed().stream().map(Member::id).toList(),
                FirstCopies.of(config, holders(config.members())),
                List.of());
    }

    /** Where no sites are named. Each zone holds about one whole graph, so that a search talks to a third of the nodes. */
    public static int zone(int node) {
        return node % COPIES;
    }

    /** The same, under the next version, which no other proposal can then take. */
    public Placement renewed() {
        return withLost(lost);
    }

    /** The next version. */
    public Placement withLost(Collection<Integer> nodes) {
        return new Placement(version + 1, members, seats, copies, retired, among(members, nodes));
    }

    /** The next version. */
    public Placement next(
            List<Member> newMembers, List<Integer> newSeats, List<List<Integer>> newCopies, List<Integer> newRetired) {
        return new Placement(version + 1, newMembers, newSeats, newCopies, newRetired, among(newMembers, lost));
    }

    private static List<Integer> among(List<Member> members, Collection<Integer> nodes) {
        return members.stream().map(Member::id).filter(nodes::contains).toList();
    }

    /** With those that are lost. */
    public Sites sites() {
        return new Sites(members, retired, Set.of());
    }

    /** Without those that are lost. Nothing but this placement decides whether their rule binds. */
    public Sites sitesLeft() {
        return new Sites(members, retired, Set.copyOf(lost));
    }

    public Mirrors mirrors() {
        return new Mirrors(members);
    }

    /** The nodes that run checks: the holders and their mirrors. */
    public List<Integer> checkers() {
        return staying().stream().filter(Member::holdsGraph).map(Member::id).toList();
    }

    /** The nodes that may be given copies. */
    public List<Integer> holders() {
        return holders(staying());
    }

    /** The members that are not leaving. */
    public List<Member> staying() {
        return retired.isEmpty()
                ? members
                : members.stream()
                        .filter(member -> !retired.contains(member.id()))
                        .toList();
    }

    /** The nodes that were told to leave, and have. */
    public List<Integer> left() {
        return retired.stream()
                .filter(node -> members.stream().noneMatch(member -> member.id() == node))
                .toList();
    }

    /** Above every id that was ever used. */
    public int nextId() {
        return 1
                + Stream.concat(members.stream().map(Member::id), retired.stream())
                        .reduce(0, Math::max);
    }

    /** Those that the log is to seat: all that have a seat, and are not lost. */
    public List<Integer> voters() {
        return seats.stream().filter(node -> !lost.contains(node)).toList();
    }

    public List<Member> seatedMembers() {
        var voters = voters();
        return members.stream().filter(member -> voters.contains(member.id())).toList();
    }

    /** The nodes that are there only for the log, and have no seat in it. */
    public IntStream unseated() {
        return staying().stream()
                .filter(member -> !member.holdsGraph() && !seats.contains(member.id()))
                .mapToInt(Member::id);
    }

    /** Whether a node that is there only for the log has a copy, for want of a graph node that could take it. */
    public boolean lendsCopies() {
        return members.stream()
                .anyMatch(
                        member -> !member.holdsGraph() && !shardsOf(member.id()).isEmpty());
    }

    public boolean isLogOnly(int node) {
        return members.stream().anyMatch(member -> member.id() == node && !member.holdsGraph());
    }

    /** Whether its copies are among those that make a shard safe. A lent copy answers no check, and a mirror's is not relied on. */
    public boolean hasFullCopies(int node) {
        return !isLogOnly(node) && !mirrors().includes(node);
    }

    /** How many shards are being copied to another graph node. One with a lent copy only waits for that. */
    public long moving() {
        return copies.stream()
                .filter(nodes -> nodes.size() > COPIES)
                .filter(nodes -> nodes.reversed().stream().limit(COPIES).noneMatch(this::isLogOnly))
                .count();
    }

    /** A mirror has those of its original, until it is told to leave. */
    public BitSet shardsOf(int node) {
        int holder = retired.contains(node) ? node : mirrors().originalOf(node);
        var shards = new BitSet();
        IntStream.range(0, copies.size())
                .filter(shard -> copies.get(shard).contains(holder))
                .forEach(shards::set);
        return shards;
    }

    private static List<Integer> holders(List<Member> members) {
        return members.stream()
                .filter(member -> member.holdsGraph() && member.mirrorOf() == null)
                .map(Member::id)
                .toList();
    }
}
