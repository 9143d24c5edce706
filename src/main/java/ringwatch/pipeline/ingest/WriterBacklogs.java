package ringwatch.pipeline.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.mesh.NodeStatus;

/**
 * Tells an import whether some writer has more rows left than it wrote in the last while. Unlike the age of its oldest
 * work, that ends as soon as the writer has made room, so the slowest always has work and the others get theirs evenly.
 * Owned by the front loop.
 */
final class WriterBacklogs {
    /** What was saved this lately may be written already, with the status that says so still on its way. */
    private static final long NEWS_NANOS = Nanos.millis(350);

    /** A node that is too far behind to be ready is waited for only while it writes. It may be cut off from the log. */
    private static final long STUCK_NANOS = Nanos.seconds(2);

    private static final class Writer {
        final RecentPast positions;
        long index;
        long movedNanos;

        Writer(long memoryNanos, long index, long nowNanos) {
            this.positions = new RecentPast(memoryNanos);
            this.index = index;
            this.movedNanos = nowNanos - STUCK_NANOS;
        }

        boolean isMoving(long writtenIndex, long nowNanos) {
            movedNanos = writtenIndex > index ? nowNanos : movedNanos;
            index = writtenIndex;
            return nowNanos - movedNanos < STUCK_NANOS;
        }
    }

    private final long allowedNanos;
    private final NavigableMap<Long, Long> positionAtIndex = new TreeMap<>();
    private final RecentPast saved = new RecentPast();
    private final Map<Integer, Writer> writers = new HashMap<>();
    private final long firstPosition;
    private boolean anyTooLong;

    /** @param allowedNanos how much work a writer may have left */
    WriterBacklogs(long allowedNanos, long lastPosition) {
        this.allowedNanos = allowedNanos;
        this.firstPosition = lastPosition;
    }

    boolean anyTooLong() {
        return anyTooLong;
    }

    void tick(long nowNanos, long index, long lastPosition, Stream<NodeStatus> statuses) {
        positionAtIndex.put(index, lastPosition);
        saved.note(nowNanos, lastPosition);
        long duePosition = saved.at(nowNanos - NEWS_NANOS);
        long lowestIndex = index;
        anyTooLong = false;
        for (var status : statuses.toList()) {
            var writer = writers.computeIfAbsent(
                    status.id(), _ -> new Writer(allowedNanos, status.writtenIndex(), nowNanos));
            boolean isMoving = writer.isMoving(status.writtenIndex(), nowNanos);
            if (!status.ready() && !(isMoving && status.wholeShards().length > 0)) {
                continue;
            }
            var known = positionAtIndex.floorEntry(status.writtenIndex());
            long position = (known == null ? positionAtIndex.firstEntry() : known).getValue();
            var past = writer.positions;
            past.note(nowNanos, position);
            long done = position - Math.max(firstPosition, past.at(nowNanos - allowedNanos));
            anyTooLong |= position < duePosition && lastPosition - position > done;
            lowestIndex = Math.min(lowestIndex, known == null ? positionAtIndex.firstKey() : known.getKey());
        }
        positionAtIndex.headMap(lowestIndex, false).clear();
    }
}
