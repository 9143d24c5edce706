package ringwatch.serve.query;

import ringwatch.base.memory.HeapAccount;

/**
 * The answers that one query has had from the shards, charged to the heap's account. No query gets more than it leaves
 * free, so the largest give way first and a small one always finds room. Any thread may call.
 */
final class QueryMemory {
    /** So much is granted even while the account is overdrawn, since releases and expiry depend on small queries. */
    private static final long GRANTED_BYTES = 256 << 10;

    /** Of earlier rounds a query keeps no more than a full page. A search may have passed over any amount. */
    private static final long MOST_KEPT_BYTES = 16 << 20;

    private final HeapAccount heap;
    private long heldBytes;
    private boolean hasEnded;

    QueryMemory(HeapAccount heap) {
        this.heap = heap;
    }

    synchronized boolean tryHold(long moreBytes) {
        if (hasEnded || heldBytes + moreBytes > Math.max(GRANTED_BYTES, heap.freeBytes() - moreBytes)) {
            return false;
        }
        heldBytes += moreBytes;
        var _ = heap.take(moreBytes);
        return true;
    }

    synchronized void onQuestion() {
        if (heldBytes > MOST_KEPT_BYTES) {
            var _ = heap.take(MOST_KEPT_BYTES - heldBytes);
            heldBytes = MOST_KEPT_BYTES;
        }
    }

    synchronized void release() {
        var _ = heap.take(-heldBytes);
        heldBytes = 0;
        hasEnded = true;
    }
}
