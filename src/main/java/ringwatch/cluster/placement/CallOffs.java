package ringwatch.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which copies were called off, so that they take turns. Room is judged by the average shard, and a large one would else be
 * offered to the same nodes for ever, ahead of those that fit. Owned by the front loop.
 */
final class CallOffs {
    private static final long NEVER = 0;

    /** By shard and node, the number of the last. */
    private final Map<Integer, Map<Integer, Long>> numbers = new HashMap<>();

    private long count;

    void note(int shard, int node) {
        numbers.computeIfAbsent(shard, _ -> new HashMap<>()).put(node, ++count);
    }

    void onMoved(int shard) {
        numbers.remove(shard);
    }

    Comparator<Integer> shardsInTurn() {
        return Comparator.comparingLong(shard -> of(shard).values().stream().reduce(NEVER, Math::max));
    }

    Comparator<Integer> nodesInTurn(int shard) {
        return Comparator.comparingLong(node -> of(shard).getOrDefault(node, NEVER));
    }

    private Map<Integer, Long> of(int shard) {
        return numbers.getOrDefault(shard, Map.of());
    }
}
