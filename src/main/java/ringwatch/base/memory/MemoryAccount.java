package ringwatch.base.memory;

import java.util.ArrayDeque;
import java.util.Comparator;
import ringwatch.base.loop.Nanos;

/**
 * Divides a node's memory. The heap and the facts' cache count in full, since nothing can stop them from filling. All else that the
 * process or other programs hold is measured, and the edges get what is left. One thread notes, and any may ask. See
 * journal/one-account-of-a-nodes-memory.md.
 */
public final class MemoryAccount {
    /** For what grows between a reading and the moment when edges have given way. */
    private static final int SLACK_DIVISOR = 32;

    private static final long LEAST_SLACK_BYTES = 64 << 20;

    /** Evidence is read through it. A merge borrows from it until its old runs are freed. */
    private static final int PAGE_CACHE_DIVISOR = 12;

    /** On a small machine the page cache takes no more than this part of what it and the edges have together. */
    private static final int SMALL_PAGE_CACHE_DIVISOR = 3;

    /** With a part of the heap's size, what an idle JVM holds beside its heap. An untouched heap hides that from a reading. */
    private static final long IDLE_REST_BYTES = 160 << 20;

    private static final int IDLE_REST_HEAP_DIVISOR = 16;

    /** Where the heap could fill the machine but has not yet, the edges may borrow this part of the limit from it. */
    private static final int BORROWED_DIVISOR = 16;

    /** Room that was lost counts as lost for so long, so that runs do not come and go with every checkpoint. */
    private static final long HOLD_NANOS = Nanos.seconds(30);

    /** What other programs have held for a whole period of this length is not expected back. */
    private static final long LASTING_NANOS = Nanos.seconds(15 * 60);

    /**
     * What is in memory at one moment.
     *
     * @param residentBytes all of the process that the kernel cannot drop. The last three are parts of it
     * @param availableBytes what the kernel could still give, also from the page cache
     * @param heapBytes as far as the JVM has taken it from the kernel
     * @param edgeBytes runs, their summaries and cache, and the cached lists, with those that await the collector
     */
    public record Reading(long residentBytes, long availableBytes, long heapBytes, long factBytes, long edgeBytes) {}

    /**
     * They add up to the limit, unless the heap alone could overrun it.
     *
     * @param restBytes the JVM's own needs, buffers, and RocksDB's filters
     * @param othersBytes what the kernel and other programs have taken of the limit
     */
    public record Shares(
            long heapBytes,
            long factBytes,
            long restBytes,
            long othersBytes,
            long slackBytes,
            long pageCacheBytes,
            long edgeBytes) {}

    private record Noted(long nanos, Shares shares) {}

    private final long limitBytes;
    private final long heapBytes;
    private final ArrayDeque<Noted> recent = new ArrayDeque<>();
    private volatile Shares shares;
    private volatile long lastingEdgeBytes;

    // The least that others held in the last period, and in this one. Before the start they count as having held
    // nothing.
    private long othersBeforeBytes;
    private long othersSinceBytes = Long.MAX_VALUE;
    private long periodNanos;

    /** It has nothing for edges until the first reading. */
    public MemoryAccount(long limitBytes, long heapBytes) {
        this.limitBytes = limitBytes;
        this.heapBytes = heapBytes;
        shares = sharesAt(new Reading(limitBytes, 0, 0, 0, 0), 0);
    }

    /** For RocksDB's unflushed facts and cached blocks. It follows the heap, where its write buffers lie. */
    public static long factBytes(long heapBytes) {
        return heapBytes / 4;
    }

    public void note(long nowNanos, Reading reading) {
        long others = Math.max(0, limitBytes - reading.residentBytes - Math.min(limitBytes, reading.availableBytes));
        lastingEdgeBytes = sharesAt(reading, lastingPartOf(others, nowNanos)).edgeBytes;
        recent.removeIf(noted -> nowNanos - noted.nanos >= HOLD_NANOS);
        recent.add(new Noted(nowNanos, sharesAt(reading, others)));
        shares = recent.stream()
                .map(Noted::shares)
                .min(Comparator.comparingLong(Shares::edgeBytes))
                .orElseThrow();
    }

    /** As of the recent reading that left the least for edges. */
    public Shares shares() {
        return shares;
    }

    /** The edges' share if other programs gave back what they took lately. What cannot be undone goes by this. */
    public long lastingEdgeBytes() {
        return lastingEdgeBytes;
    }

    private long lastingPartOf(long othersBytes, long nowNanos) {
        if (recent.isEmpty()) {
            periodNanos = nowNanos;
        } else if (nowNanos - periodNanos >= LASTING_NANOS) {
            periodNanos = nowNanos;
            othersBeforeBytes = othersSinceBytes;
            othersSinceBytes = Long.MAX_VALUE;
        }
        othersSinceBytes = Math.min(othersSinceBytes, othersBytes);
        return Math.min(othersBeforeBytes, othersSinceBytes);
    }

    private Shares sharesAt(Reading now, long others) {
        long facts = factBytes(heapBytes);
        long besideEdges = now.residentBytes - now.edgeBytes;
        long rest = Math.max(
                IDLE_REST_BYTES + heapBytes / IDLE_REST_HEAP_DIVISOR,
                besideEdges - now.heapBytes - Math.min(facts, now.factBytes));
        long slack = Math.max(LEAST_SLACK_BYTES, limitBytes / SLACK_DIVISOR);
        long usable = limitBytes - others - slack;
        long left = Math.max(0, usable - heapBytes - facts - rest);
        long pageCache = Math.min(limitBytes / PAGE_CACHE_DIVISOR, left / SMALL_PAGE_CACHE_DIVISOR);
        long borrowed = Math.min(limitBytes / BORROWED_DIVISOR, (usable - besideEdges) / 2);
        return new Shares(heapBytes, facts, rest, others, slack, pageCache, Math.max(left - pageCache, borrowed));
    }
}
