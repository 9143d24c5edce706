package ringwatch.cluster.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import ringwatch.cluster.mesh.NodeStatus;

/**
 * Finds the nodes that answer but take no checkpoint, as when a disk hangs. It judges each against the others, so a
 * cause that holds up all of them singles out none. Owned by the front loop.
 */
final class Standstills {
    /** Sound nodes' checkpoints are up to 45 s apart. */
    private static final long LATELY_NANOS = Duration.ofMinutes(1).toNanos();

    /** More than those 45 s and {@link #LATELY_NANOS} together, which is what a node can gather when all stop at once. */
    private static final long LIMIT_NANOS = Duration.ofMinutes(2).toNanos();

    /** A node's last checkpoint, and how things stood when it was first heard of. */
    private static final class Progress {
        long index;
        long sinceNanos;
        long logBytes;
        boolean hasRisen;

        /** How long it has answered since then, while most others took checkpoints. */
        long stillNanos;
    }

    private static final Progress UNHEARD = new Progress();

    private final Map<Integer, Progress> nodes = new HashMap<>();
    private final long roundNanos;

    Standstills(long roundNanos) {
        this.roundNanos = roundNanos;
    }

    /** Once a round. Only nodes that hold shards are a measure, since the others have next to nothing to write. */
    void note(List<NodeStatus> heard, IntPredicate holdsShards, long logBytes, long nowNanos) {
        heard.forEach(status -> noteIndex(status, logBytes, nowNanos));
        for (var status : heard) {
            var others = heard.stream()
                    .filter(other -> other.id() != status.id() && holdsShards.test(other.id()))
                    .map(other -> of(other.id()))
                    .toList();
            long rising = others.stream()
                    .filter(other -> other.hasRisen && nowNanos - other.sinceNanos < LATELY_NANOS)
                    .count();
            if (2 * rising > others.size()) {
                of(status.id()).stillNanos += roundNanos;
            }
        }
    }

    boolean standsStill(int node) {
        return of(node).stillNanos >= LIMIT_NANOS;
    }

    long nanosSinceCheckpoint(int node, long nowNanos) {
        return nowNanos - of(node).sinceNanos;
    }

    long logBytesAtCheckpoint(int node) {
        return of(node).logBytes;
    }

    private void noteIndex(NodeStatus status, long logBytes, long nowNanos) {
        boolean isFirst = !nodes.containsKey(status.id());
        var progress = nodes.computeIfAbsent(status.id(), _ -> new Progress());
        if (isFirst || status.checkpointIndex() > progress.index) {
            progress.hasRisen = !isFirst;
            progress.sinceNanos = nowNanos;
            progress.logBytes = logBytes;
            progress.stillNanos = 0;
        }
        progress.index = status.checkpointIndex();
    }

    private Progress of(int node) {
        return nodes.getOrDefault(node, UNHEARD);
    }
}
