package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.mesh.NodeStatus;

/**
 * Tells an import whether some writer has more rows left than it wrote in the last while. Unlike the age of its oldest
 * work, that ends as soon as the writer has made room, so the slowest always has work and the others get theirs evenly.
 *
 * <p>Among many machines one is nearly always in a slow spell, which may last minutes. So a few stragglers may fall much
 * further behind. The log keeps what they lack, and the other copies of their shards serve. Owned by the front loop.
 */
final class WriterBacklogs {
    /** What was saved this lately may be written already, with the status that says so still on its way. */
    private static final long NEWS_NANOS = Nanos.millis(350);

    /** A node that is too far behind to be ready is waited for only while it writes. It may be cut off from the log. */
    private static final long STUCK_NANOS = Nanos.seconds(2);

    /** A writer may lag by one backlog for each so many nodes. */
    private static final int NODES_PER_BACKLOG = 8;

    private static final int MOST_BACKLOGS = 4;
    private static final int NODES_PER_TWO_STRAGGLERS = 10;

    /** A straggler is back about this long after the import's end. */
    private static final long STRAGGLER_NANOS = Nanos.seconds(100);

    /** Stragglers keep the log from being trimmed, so each of its members must have this much disk left. */
    private static final long STRAGGLER_DISK_BYTES = 4L << 30;

    private final class Writer {
        final RecentPast positions = new RecentPast(STRAGGLER_NANOS);
        long index;
        long movedNanos;

        Writer(long index, long nowNanos) {
            this.index = index;
            this.movedNanos = nowNanos - STUCK_NANOS;
        }

        boolean isMoving(long writtenIndex, long nowNanos) {
            movedNanos = writtenIndex > index ? nowNanos : movedNanos;
            index = writtenIndex;
            return nowNanos - movedNanos < STUCK_NANOS;
        }

        long rowsSince(long thenNanos, long position) {
            return position - Math.max(firstPosition, positions.at(thenNanos));
        }
    }

    private final long allowedNanos;
    private final int allowedStragglers;
    private final NavigableMap<Long, Long> positionAtIndex = new TreeMap<>();
    private final RecentPast saved = new RecentPast();
    private final Map<Integer, Writer> writers = new HashMap<>();
    private final long firstPosition;
    private boolean anyTooLong;

    /** @param backlogNanos how much work fits in a writer's memory */
    WriterBacklogs(long backlogNanos, int graphNodes, long lastPosition) {
        this.allowedNanos = backlogNanos * Math.clamp(graphNodes / NODES_PER_BACKLOG, 1, MOST_BACKLOGS);
        this.allowedStragglers = graphNodes / NODES_PER_TWO_STRAGGLERS * 2;
        this.firstPosition = lastPosition;
    }

    boolean anyTooLong() {
        return anyTooLong;
    }

    void tick(long nowNanos, long index, long lastPosition, List<NodeStatus> statuses) {
        positionAtIndex.put(index, lastPosition);
        saved.note(nowNanos, lastPosition);
        long duePosition = saved.at(nowNanos - NEWS_NANOS);
        long lowestIndex = index;
        var stragglers = new ArrayList<NodeStatus>();
        anyTooLong = false;
        for (var status : statuses) {
            var writer = writers.computeIfAbsent(status.id(), _ -> new Writer(status.writtenIndex(), nowNanos));
            boolean isMoving = writer.isMoving(status.writtenIndex(), nowNanos);
            var floor = positionAtIndex.floorEntry(status.writtenIndex());
            if (status.ready() || (isMoving && floor != null && status.wholeShards().length > 0)) {
                var known = floor == null ? positionAtIndex.firstEntry() : floor;
                long position = known.getValue();
                writer.positions.note(nowNanos, position);
                long left = lastPosition - position;
                if (position < duePosition && left > writer.rowsSince(nowNanos - allowedNanos, position)) {
                    stragglers.add(status);
                    anyTooLong |= left > writer.rowsSince(nowNanos - STRAGGLER_NANOS, position);
                }
                lowestIndex = Math.min(lowestIndex, known.getKey());
            }
        }
        anyTooLong |= !stragglers.isEmpty() && !canDoWithout(stragglers, statuses);
        positionAtIndex.headMap(lowestIndex, false).clear();
    }

    private boolean canDoWithout(List<NodeStatus> stragglers, List<NodeStatus> all) {
        int[] shards = stragglers.stream()
                .flatMapToInt(status -> Arrays.stream(status.wholeShards()))
                .toArray();
        return stragglers.size() <= allowedStragglers
                && Arrays.stream(shards).distinct().count() == shards.length
                && all.stream().allMatch(status -> !status.seated() || status.freeDiskBytes() >= STRAGGLER_DISK_BYTES);
    }
}
