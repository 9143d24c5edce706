package ringwatch.pipeline.write;

import java.util.BitSet;
import java.util.HashMap;
import ringwatch.cluster.ledger.Placement;

/**
 * Divides each period between checkpoints into turns, so that nodes that share a shard do their heavy work at different
 * times. Time is the leader's, as it stands in the log. A wrong clock can only make turns overlap.
 *
 * @param own this node's turn, from 0
 */
record UpkeepTurns(int own, int count, long periodMicros) {
    /** A placement in which nearly all nodes share shards would leave each too little time. Then some share a turn. */
    private static final int MOST_TURNS = 6;

    /** A greedy colouring: each node takes the first turn that no lower node with a common shard has. */
    static UpkeepTurns of(Placement placement, int self, long periodMicros) {
        var turns = new HashMap<Integer, Integer>();
        for (var member : placement.members()) {
            var taken = new BitSet();
            for (var copies : placement.copies()) {
                if (copies.contains(member.id())) {
                    copies.stream().filter(turns::containsKey).map(turns::get).forEach(taken::set);
                }
            }
            turns.put(member.id(), taken.nextClearBit(0));
        }
        int count = Math.min(MOST_TURNS, 1 + turns.values().stream().reduce(0, Math::max));
        return new UpkeepTurns(
                turns.getOrDefault(placement.mirrors().originalOf(self), 0) % count, count, periodMicros);
    }

    /** The last third of a turn is left for what has begun to end in. */
    boolean mayBegin(long logMicros) {
        long turnMicros = periodMicros / count;
        return Math.floorMod(logMicros - own * turnMicros, periodMicros) < turnMicros * 2 / 3;
    }
}
