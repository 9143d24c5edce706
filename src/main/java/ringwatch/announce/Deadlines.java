package ringwatch.announce;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import ringwatch.cluster.Uplink;
import ringwatch.ledger.BatchId;

/** Counts down each batch's budget on the leader's own monotonic clock. A batch that it does not know is overdue. */
final class Deadlines {
    private final Map<BatchId, Long> deadlines = new LinkedHashMap<>();

    void start(Uplink.Budget budget, long nowNanos) {
        deadlines.putIfAbsent(budget.batch(), nowNanos + budget.leftNanos());
    }

    List<BatchId> overdue(Collection<BatchId> undecided, long nowNanos) {
        for (var oldest = deadlines.values().iterator(); oldest.hasNext() && oldest.next() - nowNanos <= 0; ) {
            oldest.remove();
        }
        return undecided.stream()
                .filter(batch -> deadlines.getOrDefault(batch, nowNanos) - nowNanos <= 0)
                .toList();
    }
}
