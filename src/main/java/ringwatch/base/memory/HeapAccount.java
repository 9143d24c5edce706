package ringwatch.base.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a node's heap from which its mule filters, indexes of blocks, requests, hard searches, disputed timeouts and backtests all draw, so that
 * none counts on bytes that another holds. The edges of hubs live in what is free, and give way. Any thread may call.
 */
public final class HeapAccount {
    /** Work that can wait leaves this part of the account to requests. */
    private static final int REQUESTS_DIVISOR = 8;

    private final long bytes;
    private final AtomicLong free;
    private volatile Runnable giveWay = () -> {};

    public HeapAccount(long bytes) {
        this.bytes = bytes;
        this.free = new AtomicLong(bytes);
    }

    /** For one start of a real node. The next start in the process gets another, so nothing need be given back at the end. */
    public static HeapAccount ofWholeHeap() {
        return new HeapAccount(HeapBudget.accountBytes(HeapBudget.HEAP_BYTES));
    }

    public long bytes() {
        return bytes;
    }

    /** Below zero while it is overdrawn. */
    public long freeBytes() {
        return free.get();
    }

    /** For the one cache that lives in the free bytes. It runs on the thread that has just taken some. */
    public void whenTaken(Runnable shrink) {
        giveWay = shrink;
    }

    /** Takes bytes, or gives them back if the number is negative, and returns what is then free. It never refuses. */
    public long take(long more) {
        long left = free.addAndGet(-more);
        if (more > 0) {
            giveWay.run();
        }
        return left;
    }

    /** What one holder has taken. One thread at a time uses it. */
    public static final class Holding {
        private final HeapAccount account;
        private long held;

        public Holding(HeapAccount account) {
            this.account = account;
        }

        /** Never refuses: for what has to be held in any case. Zero gives all back. */
        public void resize(long newBytes) {
            var _ = account.take(newBytes - held);
            held = newBytes;
        }

        /** For work that can wait: whether it may hold so much in all. */
        public boolean canSpare(long newBytes) {
            return newBytes - held <= account.freeBytes() - account.bytes / REQUESTS_DIVISOR;
        }
    }
}
