package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import ringwatch.base.config.Mirrors;
import ringwatch.base.config.Sites;
import ringwatch.cluster.ledger.Placement;

/**
 * One placement as one node routes by it: the shards that have the same copies and home form a group. It never changes.
 *
 * <p>While edges are cold, a small cluster in one site <i>pools</i> its caches: all askers of a shard have one home, so that its
 * copies do not cache the same blocks. In a large one that would treble each node's busy links.
 */
final class Groups {
    /**
     * @param shards as {@link BitSet#toLongArray}
     * @param copies this node's home copy first, and those that are being built last
     * @param built how many are not being built: three, and their mirrors
     */
    record Group(int number, long[] shards, int[] copies, int built) {
        Group only(BitSet some) {
            return new Group(number, some.toLongArray(), copies, built);
        }
    }

    private record Key(Set<Integer> built, Set<Integer> all, int pooledHome) {}

    private final long version;
    private final boolean poolsCaches;
    private final Group[] byShard;
    private final int count;

    Groups(Placement placement, int self) {
        this(placement, self, false);
    }

    Groups(Placement placement, int self, boolean isCold) {
        var sites = placement.sites();
        var holders = placement.holders();
        var mirrors = new Mirrors(placement.staying());
        version = versionOf(placement, isCold);
        poolsCaches = isCold && sites.names().size() <= 1 && holders.size() < Placement.MIN_NODES_FOR_ZONES;
        int[] pooled = poolsCaches
                ? pooledHomes(placement.copies(), holders)
                : new int[placement.copies().size()];
        var shardsByKey = new LinkedHashMap<Key, BitSet>();
        for (int shard = 0; shard < placement.copies().size(); shard++) {
            var copies = placement.copies().get(shard);
            var key = new Key(Set.copyOf(copies.subList(0, Placement.COPIES)), Set.copyOf(copies), pooled[shard]);
            shardsByKey.computeIfAbsent(key, _ -> new BitSet()).set(shard);
        }
        byShard = new Group[placement.copies().size()];
        int number = 0;
        for (var shards : shardsByKey.values()) {
            var listed = placement.copies().get(shards.nextSetBit(0));
            int home = poolsCaches
                    ? pooled[shards.nextSetBit(0)]
                    : home(listed.subList(0, Placement.COPIES), holders, sites, mirrors.originalOf(self));
            var copies = withMirrors(homeFirst(listed, listed.indexOf(home)), mirrors, self);
            int built = copies.length - (listed.size() - Placement.COPIES);
            var group = new Group(number++, shards.toLongArray(), copies, built);
            shards.stream().forEach(shard -> byShard[shard] = group);
        }
        count = number;
    }

    /** Groups of one version have the same numbers. */
    static long versionOf(Placement placement, boolean isCold) {
        return 2 * placement.version() + (isCold ? 1 : 0);
    }

    long version() {
        return version;
    }

    boolean poolsCaches() {
        return poolsCaches;
    }

    int count() {
        return count;
    }

    Group of(int shard) {
        return byShard[shard];
    }

    /** Sorts some items by group. Item {@code i} lies on {@code shards[i]}, and each part is ascending. */
    static int[][] split(int[] shards, int[] items, IntUnaryOperator groupOf) {
        var keyed = new long[items.length];
        Arrays.setAll(keyed, i -> (long) groupOf.applyAsInt(shards[items[i]]) << Integer.SIZE | items[i]);
        Arrays.sort(keyed);
        var parts = new int[items.length][];
        int count = 0;
        for (int start = 0, end = 0; start < keyed.length; start = end) {
            while (end < keyed.length && keyed[end] >>> Integer.SIZE == keyed[start] >>> Integer.SIZE) {
                end++;
            }
            var part = new int[end - start];
            for (int i = 0; i < part.length; i++) {
                part[i] = (int) keyed[start + i];
            }
            parts[count++] = part;
        }
        return Arrays.copyOf(parts, count);
    }

    static int[] allOf(int[] shards) {
        var items = new int[shards.length];
        Arrays.setAll(items, i -> i);
        return items;
    }

    /** Each shard's first holder that is not yet home to its share. That parts few of the shards which have the same copies. */
    private static int[] pooledHomes(List<List<Integer>> copies, List<Integer> holders) {
        int share = Math.ceilDiv(copies.size(), holders.size());
        var homeTo = new Int2IntOpenHashMap();
        var homes = new int[copies.size()];
        for (int shard = 0; shard < homes.length; shard++) {
            homes[shard] = Collections.min(
                    copies.get(shard).subList(0, Placement.COPIES),
                    Comparator.comparing((Integer node) -> !holders.contains(node))
                            .thenComparingInt(node -> Math.max(share, homeTo.get((int) node) + 1)));
            homeTo.addTo(homes[shard], 1);
        }
        return homes;
    }

    private static int[] homeFirst(List<Integer> copies, int home) {
        return IntStream.range(0, copies.size())
                .map(i -> copies.get(i < Placement.COPIES ? (home + i) % Placement.COPIES : i))
                .toArray();
    }

    /** The first mirrors of a zone's nodes make a zone of their own, as do the second ones. */
    private static int[] withMirrors(int[] homeFirst, Mirrors mirrors, int self) {
        var copies = new IntArrayList(homeFirst);
        for (int i = Placement.COPIES - 1; i >= 0; i--) {
            copies.addAll(Placement.COPIES, mirrors.of(homeFirst[i]));
        }
        int rank = mirrors.of(mirrors.originalOf(self)).indexOf(self);
        if (rank >= 0 && rank < mirrors.of(homeFirst[0]).size()) {
            copies.add(0, copies.removeInt(Placement.COPIES + rank));
        }
        return copies.toIntArray();
    }

    /** This node, or else the copy in its site or zone. Where those do not decide, the askers are dealt out evenly. */
    private static int home(List<Integer> copies, List<Integer> holders, Sites sites, int self) {
        var near = copies.stream()
                .filter(node -> sites.of(node).equals(sites.of(self)))
                .toList();
        if (copies.contains(self)) {
            return self;
        } else if (!near.isEmpty() && near.size() < copies.size()) {
            return near.get(self % near.size());
        } else if (holders.size() >= Placement.MIN_NODES_FOR_ZONES
                && copies.stream().map(Placement::zone).distinct().count() == Placement.COPIES) {
            return copies.stream()
                    .sorted(Comparator.comparingInt(Placement::zone))
                    .toList()
                    .get(Placement.zone(self));
        }
        var askers = holders.stream().filter(node -> !copies.contains(node)).toList();
        return copies.get((askers.contains(self) ? askers.indexOf(self) : self) % Placement.COPIES);
    }
}
