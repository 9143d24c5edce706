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

    private final long allowedNanos;
    private final NavigableMap<Long, Long> positionAtIndex = new TreeMap<>();
    private final RecentPast saved = new RecentPast();
    private final Map<Integer, RecentPast> written = new HashMap<>();
    private final long firstPosition;
    private boolean anyTooLong;

    /** @param allowedNanos how much work a writer may have left */
    WriterBacklogs(long allowedNanos, long lastPosition) {
        this.allowedNanos = Math.min(allowedNanos, RecentPast.MEMORY_NANOS);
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
        for (var status : statuses.filter(NodeStatus::ready).toList()) {
            var known = positionAtIndex.floorEntry(status.writtenIndex());
            long position = (known == null ? positionAtIndex.firstEntry() : known).getValue();
            var past = written.computeIfAbsent(status.id(), _ -> new RecentPast());
            past.note(nowNanos, position);
            long done = position - Math.max(firstPosition, past.at(nowNanos - allowedNanos));
            anyTooLong |= position < duePosition && lastPosition - position > done;
            lowestIndex = Math.min(lowestIndex, known == null ? positionAtIndex.firstKey() : known.getKey());
        }
        positionAtIndex.headMap(lowestIndex, false).clear();
    }
}
