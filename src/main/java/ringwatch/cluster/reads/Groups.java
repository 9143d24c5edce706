package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import ringwatch.base.config.Mirrors;
import ringwatch.base.config.Sites;
import ringwatch.cluster.ledger.Placement;

/** One placement as one node routes by it: the shards that have the same copies form a group. It never changes. */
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

    private final long version;
    private final Group[] byShard;
    private final int count;

    Groups(Placement placement, int self) {
        var shardsByCopies = new LinkedHashMap<List<Set<Integer>>, BitSet>();
        for (int shard = 0; shard < placement.copies().size(); shard++) {
            var copies = placement.copies().get(shard);
            var key = List.of(Set.copyOf(copies.subList(0, Placement.COPIES)), Set.copyOf(copies));
            shardsByCopies.computeIfAbsent(key, _ -> new BitSet()).set(shard);
        }
        version = placement.version();
        byShard = new Group[placement.copies().size()];
        var sites = placement.sites();
        var mirrors = new Mirrors(placement.staying());
        int number = 0;
        for (var shards : shardsByCopies.values()) {
            var listed = placement.copies().get(shards.nextSetBit(0));
            var copies =
                    withMirrors(homeFirst(listed, placement.holders(), sites, mirrors.originalOf(self)), mirrors, self);
            int built = copies.length - (listed.size() - Placement.COPIES);
            var group = new Group(number++, shards.toLongArray(), copies, built);
            shards.stream().forEach(shard -> byShard[shard] = group);
        }
        count = number;
    }

    long version() {
        return version;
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

    private static int[] homeFirst(List<Integer> copies, List<Integer> holders, Sites sites, int self) {
        var built = new ArrayList<>(copies.subList(0, Placement.COPIES));
        int home = built.indexOf(home(built, holders, sites, self));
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
