package ringwatch.serve.query;

import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.memory.HeapAccount;

/**
 * The answers that one query has had from the shards, charged to the heap's account. No query gets more than it leaves
 * free, so the largest give way first and a small one finds room. Together they leave about a quarter to transfers. Any thread may call.
 */
final class QueryMemory {
    /** So much is granted even while the account is overdrawn, since releases and expiry depend on small queries. */
    private static final long GRANTED_BYTES = 256 << 10;

    /** That grant ends when all queries together hold this much. */
    private static final long GRANTED_TOGETHER_BYTES = 32 * GRANTED_BYTES;

    /** For so many bytes that other queries hold, one more must stay free. */
    private static final int HELD_FOR_A_FREE_BYTE = 3;

    /** Of earlier rounds a query keeps no more than a full page. A search may have passed over any amount. */
    private static final long MOST_KEPT_BYTES = 16 << 20;

    private final HeapAccount heap;
    private final AtomicLong heldByAll;
    private long heldBytes;
    private boolean hasEnded;

    QueryMemory(HeapAccount heap, AtomicLong heldByAll) {
        this.heldByAll = heldByAll;
        this.heap = heap;
    }

    synchronized boolean tryHold(long moreBytes) {
        long all = heldByAll.get();
        long room = heap.freeBytes() - moreBytes - (all - heldBytes) / HELD_FOR_A_FREE_BYTE;
        if (hasEnded || heldBytes + moreBytes > Math.max(all < GRANTED_TOGETHER_BYTES ? GRANTED_BYTES : 0, room)) {
            return false;
        }
        hold(heldBytes + moreBytes);
        return true;
    }

    synchronized void onQuestion() {
        if (heldBytes > MOST_KEPT_BYTES) {
            hold(MOST_KEPT_BYTES);
        }
    }

    synchronized void release() {
        hold(0);
        hasEnded = true;
    }

    private void hold(long bytes) {
        heldByAll.addAndGet(bytes - heldBytes);
        var _ = heap.take(bytes - heldBytes);
        heldBytes = bytes;
    }
}
