package ringwatch.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Nanos;

/**
 * Notices a node that the placement names for a seat, and that the log does not seat. Such a node may be ready in every other way,
 * as when only its log port is closed. Owned by the front loop.
 */
final class SeatOffers {
    private static final Logger LOG = LoggerFactory.getLogger(SeatOffers.class);
    private static final long PATIENCE_NANOS = Nanos.seconds(60);

    /** A newcomer first gets the whole log, which is long while a site is away. That takes no longer than it took to write. */
    private static final long PATIENCE_NANOS_PER_ENTRY = Nanos.millis(4);

    private static final long NEXT_TRY_NANOS = Nanos.seconds(300);

    private final Map<Integer, Long> dueNanos = new HashMap<>();
    private final Map<Integer, Long> failedNanos = new HashMap<>();
    private long nowNanos;

    /** Only on a leader, so that an outage of the log is held against nobody. */
    void note(List<Integer> named, Set<Integer> seated, long logEntries, long nowNanos) {
        this.nowNanos = nowNanos;
        dueNanos.keySet().removeIf(node -> !named.contains(node) || seated.contains(node));
        named.stream()
                .filter(node -> !seated.contains(node))
                .forEach(node ->
                        dueNanos.putIfAbsent(node, nowNanos + PATIENCE_NANOS + logEntries * PATIENCE_NANOS_PER_ENTRY));
        failedNanos.values().removeIf(failed -> nowNanos - failed > NEXT_TRY_NANOS);
        for (int node : named) {
            if (hasLapsed(node)) {
                if (!failedLately(node)) {
                    LOG.warn("Node {} has not taken its seat in the log. Its log port may be closed", node);
                }
                onFailed(node, nowNanos);
            }
        }
    }

    void forgetOpenOnes() {
        dueNanos.clear();
    }

    /** The node could not take a seat, or keep one. */
    void onFailed(int node, long nowNanos) {
        failedNanos.put(node, nowNanos);
    }

    boolean hasLapsed(int node) {
        return nowNanos - dueNanos.getOrDefault(node, nowNanos) > 0;
    }

    boolean failedLately(int node) {
        return failedNanos.containsKey(node);
    }

    /** Those that have failed come last, and take turns. */
    Comparator<Integer> likeliestFirst() {
        return Comparator.comparing(this::failedLately)
                .thenComparingLong(node -> failedNanos.getOrDefault(node, nowNanos) - nowNanos);
    }
}
