package ringwatch.cluster.log.ratis;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * A follower's own count of the members that have synced an entry. Raft's rule is the leader's: an entry is committed once a majority has
 * synced it in the term that wrote it. Counting here saves the way to the leader and back. Owned by the loop.
 *
 * <p>A member that starts may have forgotten what it said. Its guard then either fences the term, or hears from every member. So once a
 * member has asked this one, only what its present incarnation says counts. {@code GuardModelTest} loses an entry without that.
 */
final class Holders {
    private final Map<Integer, Message.Synced> words = new HashMap<>();
    private final BiPredicate<Integer, Long> isPresent;

    /** The test takes a node and an incarnation. */
    Holders(BiPredicate<Integer, Long> isPresent) {
        this.isPresent = isPresent;
    }

    void hear(int node, Message.Synced word) {
        words.put(node, word);
    }

    /** Whether a majority of these seats has synced the log of the place's term that far. */
    boolean mostHold(Place place, List<Seat> seats) {
        int holders = 0;
        for (var seat : seats) {
            var word = words.get(seat.node());
            if (word != null
                    && word.through().term() == place.term()
                    && word.through().index() >= place.index()
                    && isPresent.test(seat.node(), word.incarnation())) {
                holders++;
            }
        }
        return holders >= Seating.majorityOf(seats);
    }
}
