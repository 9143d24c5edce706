package ringwatch.cluster.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import ringwatch.cluster.mesh.NodeStatus;

/**
 * Finds the nodes that answer but take no checkpoint, as when a disk hangs. It counts the checkpoints that the others
 * take meanwhile, so a cause that holds up all of them singles out none. Owned by the front loop.
 */
final class Standstills {
    /** Checkpoints that follow more closely, as in an import, count as one. The usual ones are 30 s apart. */
    private static final long SPACING_NANOS = Duration.ofSeconds(25).toNanos();

    /** A sound node's checkpoints are up to 45 s apart, so it misses two of another's at most. */
    private static final int MISSED_IF_PRESSED = 3;

    private static final int MISSED = 4;
    private static final long PATIENCE_NANOS = Duration.ofMinutes(2).toNanos();

    /** The log behind a node may grow to this part of the room that the fullest other disk has left. */
    private static final int ROOM_DIVISOR = 4;

    /** All that is known since a node's checkpoint last rose. */
    private static final class Wait {
        final long sinceNanos;
        final long logBytes;

        /** For each other node, the checkpoints that it took while this one answered. */
        final Map<Integer, Integer> missed = new HashMap<>();

        boolean presses;
        boolean standsStill;
        boolean isOverdue;

        Wait(long sinceNanos, long logBytes) {
            this.sinceNanos = sinceNanos;
            this.logBytes = logBytes;
        }
    }

    private final long rebuildAfterNanos;
    private final long maxPinnedBytes;
    private final Map<Integer, Wait> waits = new HashMap<>();
    private final Map<Integer, Long> indexes = new HashMap<>();
    private final Map<Integer, Long> countedNanos = new HashMap<>();

    Standstills(long rebuildAfterNanos, long maxPinnedBytes) {
        this.rebuildAfterNanos = rebuildAfterNanos;
        this.maxPinnedBytes = maxPinnedBytes;
    }

    /** Only nodes that hold shards are a measure, since the others have next to nothing to write. */
    void note(List<NodeStatus> heard, IntPredicate holdsShards, long logBytes, long nowNanos) {
        for (var status : heard) {
            var before = indexes.put(status.id(), status.checkpointIndex());
            if (before != null && status.checkpointIndex() > before) {
                waits.remove(status.id());
                count(status.id(), heard, nowNanos);
            }
        }
        for (var status : heard) {
            var wait = waits.computeIfAbsent(status.id(), _ -> new Wait(nowNanos, logBytes));
            var others =
                    heard.stream().filter(other -> other.id() != status.id()).toList();
            long pinnedBytes = logBytes - wait.logBytes;
            boolean isPressed = presses(pinnedBytes, others.stream());
            long waitedNanos = nowNanos - wait.sinceNanos;
            int missed = missedOfMost(wait, others, holdsShards);
            wait.standsStill |=
                    isPressed ? missed >= MISSED_IF_PRESSED : missed >= MISSED && waitedNanos >= PATIENCE_NANOS;
            wait.presses = isPressed;
            wait.isOverdue |=
                    wait.standsStill && (isPressed || pinnedBytes > maxPinnedBytes || waitedNanos > rebuildAfterNanos);
        }
    }

    /** Whether so much log behind a node threatens to fill another's disk. */
    static boolean presses(long pinnedBytes, Stream<NodeStatus> others) {
        return others.anyMatch(other -> pinnedBytes > other.freeDiskBytes() / ROOM_DIVISOR);
    }

    /** Whether the log since the last checkpoint of a node that answers does. */
    boolean presses(int node) {
        var wait = waits.get(node);
        return wait != null && wait.presses;
    }

    /** Holds until the node's next checkpoint. */
    boolean standsStill(int node) {
        var wait = waits.get(node);
        return wait != null && wait.standsStill;
    }

    /** It stands still, and is to be waited for no longer. */
    boolean isOverdue(int node) {
        var wait = waits.get(node);
        return wait != null && wait.isOverdue;
    }

    private void count(int risen, List<NodeStatus> heard, long nowNanos) {
        if (nowNanos - countedNanos.getOrDefault(risen, nowNanos - SPACING_NANOS) >= SPACING_NANOS) {
            countedNanos.put(risen, nowNanos);
            for (var status : heard) {
                var wait = waits.get(status.id());
                if (wait != null) {
                    wait.missed.merge(risen, 1, Integer::sum);
                }
            }
        }
    }

    /** The number that more than half of the others have reached. */
    private static int missedOfMost(Wait wait, List<NodeStatus> others, IntPredicate holdsShards) {
        int[] counts = others.stream()
                .mapToInt(NodeStatus::id)
                .filter(holdsShards)
                .map(other -> wait.missed.getOrDefault(other, 0))
                .sorted()
                .toArray();
        return counts.length == 0 ? 0 : counts[(counts.length - 1) / 2];
    }
}
