package ringwatch.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.config.ClusterConfig;
import ringwatch.model.Member;

/**
 * Who the nodes are, which hold the log's seats, and which hold each shard.
 *
 * @param copies for each shard, its nodes. While it moves there are more than three: the last three are to stay
 * @param retired every node that was ever told to leave. It stays a member until its shards and its seat have moved
 */
public record Placement(
        long version, List<Member> members, List<Integer> seats, List<List<Integer>> copies, List<Integer> retired) {
    public static final int COPIES = 3;

    /** With fewer nodes than this, zones would be too uneven, and a search has few peers anyway. */
    private static final int MIN_NODES_FOR_ZONES = 9;

    public static Placement first(ClusterConfig config) {
        var holders = holders(config.members());
        var copies = IntStream.range(0, config.shards())
                .mapToObj(shard -> IntStream.range(0, COPIES)
                        .mapToObj(copy -> firstHolder(holders, shard, copy))
                        .toList())
                .toList();
        return new Placement(
                0,
                config.members(),
                config.firstSeats().stream().map(Member::id).toList(),
                copies,
                List.of());
    }

    /** Each zone holds a whole graph where it can, so that a search talks to a third of the nodes. */
    public static int zone(int node) {
        return node % COPIES;
    }

    /** The nodes that may hold shards and run checks. */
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

    /** Above every id that was ever used. */
    public int nextId() {
        return 1
                + Stream.concat(members.stream().map(Member::id), retired.stream())
                        .reduce(0, Math::max);
    }

    public List<Member> seatedMembers() {
        return members.stream().filter(member -> seats.contains(member.id())).toList();
    }

    /** How many shards are being copied to another node. */
    public long moving() {
        return copies.stream().filter(nodes -> nodes.size() > COPIES).count();
    }

    public BitSet shardsOf(int node) {
        var shards = new BitSet();
        IntStream.range(0, copies.size())
                .filter(shard -> copies.get(shard).contains(node))
                .forEach(shards::set);
        return shards;
    }

    private static List<Integer> holders(List<Member> members) {
        return members.stream().filter(Member::holdsGraph).map(Member::id).toList();
    }

    private static int firstHolder(List<Integer> holders, int shard, int copy) {
        if (holders.size() < MIN_NODES_FOR_ZONES) {
            return holders.get((shard * COPIES + copy) % holders.size());
        }
        var zone = holders.stream().filter(node -> zone(node) == copy).toList();
        return zone.get(shard % zone.size());
    }
}
