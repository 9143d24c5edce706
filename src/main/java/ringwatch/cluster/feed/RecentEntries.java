package ringwatch.cluster.feed;

import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;
import ringwatch.cluster.log.ReplicatedLog;

/** The last committed entries that a node has taken, which it keeps to relay them: during an import, and to its mirrors. Any thread may call. */
public final class RecentEntries {
    private final long maxBytes;
    private final NavigableMap<Long, ReplicatedLog.Entry> entries = new TreeMap<>();
    private volatile Runnable listener = () -> {};
    private long bytes;

    /** Every entry above this index and up to {@link #through} is here. */
    private long floor = Long.MAX_VALUE;

    private long through;

    RecentEntries(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Sets who is told when there is more. It must not block. */
    void onChange(Runnable newListener) {
        listener = newListener;
    }

    /** Takes what a span has above an index, and starts afresh unless the last one ended there. */
    synchronized void add(long after, ReplicatedLog.Entries span) {
        if (after != through) {
            clear();
        }
        floor = Math.min(floor, after);
        through = span.through();
        for (var entry : span.entries()) {
            if (entry.index() > after) {
                entries.put(entry.index(), entry);
                bytes += entry.bytes().length;
            }
        }
        shrinkTo(maxBytes);
        listener.run();
    }

    synchronized void shrinkTo(long keptBytes) {
        while (bytes > keptBytes) {
            var oldest = entries.pollFirstEntry().getValue();
            bytes -= oldest.bytes().length;
            floor = oldest.index();
        }
    }

    synchronized void clear() {
        entries.clear();
        bytes = 0;
        floor = Long.MAX_VALUE;
    }

    /** As {@link ReplicatedLog#read}. */
    synchronized ReplicatedLog.Span read(long after, int aboutBytes) {
        if (after < floor) {
            return new ReplicatedLog.Trimmed();
        }
        var previous = entries.get(after);
        long previousTerm = previous == null ? ReplicatedLog.Entries.UNKNOWN_TERM : previous.term();
        var found = new ArrayList<ReplicatedLog.Entry>();
        int foundBytes = 0;
        for (var entry : entries.tailMap(after, false).values()) {
            if (foundBytes >= aboutBytes) {
                return new ReplicatedLog.Entries(found, entry.index() - 1, previousTerm);
            }
            found.add(entry);
            foundBytes += entry.bytes().length;
        }
        return new ReplicatedLog.Entries(found, Math.max(after, through), previousTerm);
    }
}
