package ringwatch.store.edges;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import ringwatch.store.Direction;

/** Finds the accounts of a shard that have the most edges. It may miss one that is among the largest of none of its runs. */
final class LargestAccounts {
    private static final int MOST = 16;

    record Sized(long account, long edges) {}

    private LargestAccounts() {}

    static long[] among(Run[] runs) {
        var sums = new Long2LongAVLTreeMap();
        for (var run : runs) {
            run.largest().forEach(sized -> sums.addTo(sized.account, sized.edges));
        }
        return sums.keySet()
                .longStream()
                .mapToObj(account -> new Sized(account, sums.get(account)))
                .sorted(Comparator.comparingLong(Sized::edges).reversed())
                .limit(MOST)
                .mapToLong(Sized::account)
                .toArray();
    }

    static List<Sized> in(Directory directory) {
        var largest = new PriorityQueue<>(Comparator.comparingLong(Sized::edges));
        long least = 0;
        for (int slot = 0; slot < directory.slots(); slot++) {
            int edges = directory.end(slot, Direction.IN) - directory.start(slot, Direction.OUT);
            if (edges > least) {
                largest.add(new Sized(directory.key(slot), edges));
                least = largest.size() > MOST ? largest.remove().edges : 0;
            }
        }
        return List.copyOf(largest);
    }
}
