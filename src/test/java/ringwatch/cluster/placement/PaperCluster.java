package ringwatch.cluster.placement;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/** The real placement code, over nodes that are only books: who is up, and which shards each has on disk. */
final class PaperCluster implements Rebalance.Nodes {
    static final int SHARDS = 12;

    final Random random;
    final Set<Integer> down = new TreeSet<>();
    final Set<Integer> lost = new TreeSet<>();
    final Set<Integer> seated = new TreeSet<>();
    final Map<Integer, Integer> capacities = new HashMap<>();
    Placement placement;

    /** Nodes that are down are still waited for. */
    boolean isPatient;

    /** By node and shard. A node that is given one which does not fit takes no copy in the next round. */
    BiPredicate<Integer, Integer> fits = (_, _) -> true;

    private final Set<Integer> pausing = new TreeSet<>();
    private final Map<Integer, BitSet> disks = new HashMap<>();
    private final SeatOffers offers = new SeatOffers();
    private final CallOffs callOffs = new CallOffs();
    private long nowNanos;

    /** Each letter is a node's site, and a capital marks one that only keeps the log. */
    PaperCluster(String sites, Random random) {
        this.random = random;
        var members = IntStream.range(0, sites.length())
                .mapToObj(id -> member(id, sites.charAt(id)))
                .toList();
        placement = Placement.first(new ClusterConfig(
                new UUID(0, 0),
                1,
                SHARDS,
                Blueprint.DEFAULT_CURRENCY,
                ZoneOffset.UTC,
                members,
                "",
                Duration.ofMinutes(1)));
        seated.addAll(placement.seats());
        members.forEach(member -> disks.put(member.id(), placement.shardsOf(member.id())));
    }

    static Member member(int id, char site) {
        return new Member(
                id, "node" + id, 1, Character.isLowerCase(site), Character.toString(Character.toLowerCase(site)));
    }

    List<Integer> nodesIn(String site) {
        return placement.members().stream()
                .filter(member -> site.equals(member.site()))
                .map(Member::id)
                .toList();
    }

    boolean resize(Resize resize) {
        boolean isAllowed =
                !resize.isMetBy(placement) && resize.objection(placement, lost).isEmpty();
        placement = isAllowed ? resize.applyTo(placement) : placement;
        return isAllowed;
    }

    /** The leader has one round. Then some of the copies that are under way arrive, and a seat may move. */
    void round() {
        nowNanos += Nanos.seconds(10);
        offers.note(placement.voters(), seated, 0, nowNanos);
        placement = new Rebalance(placement, this, Set.copyOf(seated), offers, callOffs)
                .next()
                .orElse(placement);
        for (var member : placement.members()) {
            var given = placement.shardsOf(member.id());
            disk(member.id()).and(given);
            pausing.remove(member.id());
            given.stream()
                    .filter(shard -> fits.test(member.id(), shard))
                    .filter(shard -> isUp(member.id()) && takesCopies(member.id()) && random.nextBoolean())
                    .filter(shard -> onDisk(shard).stream().anyMatch(this::isUp))
                    .forEach(disk(member.id())::set);
            if (given.stream().anyMatch(shard -> !fits.test(member.id(), shard) && !hasOnDisk(member.id(), shard))) {
                pausing.add(member.id());
            }
        }
        if (random.nextInt(4) > 0) {
            moveASeat();
        }
    }

    void settle() {
        for (int quiet = 0, rounds = 0; quiet < 40; rounds++) {
            long version = placement.version();
            round();
            quiet = version == placement.version() ? quiet + 1 : 0;
            if (rounds > 1000) {
                throw new AssertionError("The placement never comes to rest: " + placement);
            }
        }
    }

    List<Integer> onDisk(int shard) {
        return placement.copies().get(shard).stream()
                .filter(node -> hasOnDisk(node, shard))
                .toList();
    }

    <T> T pick(List<T> among) {
        return among.get(random.nextInt(among.size()));
    }

    /** As the log does, which may take any step that the sites allow. */
    private void moveASeat() {
        var named = placement.voters();
        var leaving = seated.stream().filter(from -> !named.contains(from)).toList();
        var joining = named.stream()
                .filter(node -> !seated.contains(node) && isUp(node))
                .toList();
        if (seated.size() > Math.max(named.size(), ClusterConfig.FEWEST_SEATS)) {
            seated.remove(pick(leaving));
        } else if (!joining.isEmpty()) {
            int to = pick(joining);
            if (seated.size() >= named.size() || !placement.sites().allowsJoin(seated, named, to)) {
                seated.remove(pick(leaving.stream()
                        .filter(from -> placement.sites().allowsStep(seated, named, from, to))
                        .toList()));
            }
            seated.add(to);
        }
    }

    private BitSet disk(int node) {
        return disks.computeIfAbsent(node, _ -> new BitSet());
    }

    @Override
    public boolean isGone(int node) {
        return !isPatient && down.contains(node);
    }

    @Override
    public long siteAwayNanos(int node) {
        return down.containsAll(nodesIn(placement.sites().of(node))) ? Nanos.seconds(10) : 0;
    }

    @Override
    public boolean isUp(int node) {
        return !down.contains(node);
    }

    @Override
    public boolean isOverdue(int node) {
        return isGone(node);
    }

    @Override
    public boolean leads(int node) {
        return seated.stream().filter(this::isUp).limit(1).anyMatch(first -> first == node);
    }

    @Override
    public boolean takesCopies(int node) {
        return disk(node).cardinality() < capacity(node) && !pausing.contains(node);
    }

    @Override
    public int capacity(int node) {
        return Math.max(disk(node).cardinality(), capacities.getOrDefault(node, 2 * SHARDS));
    }

    @Override
    public boolean hasOnDisk(int node, int shard) {
        return disk(node).get(shard);
    }

    @Override
    public boolean mayHold(int node, int shard) {
        return hasOnDisk(node, shard);
    }

    @Override
    public boolean lacks(int node, int shard) {
        return isUp(node) && !hasOnDisk(node, shard);
    }
}
