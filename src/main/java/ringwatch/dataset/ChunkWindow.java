package ringwatch.dataset;

import java.util.concurrent.CancellationException;
import ringwatch.loop.Nanos;

/**
 * How many chunks may be unanswered. A slow cluster that is given too many answers none in time, and then spends itself
 * on their resends. So the window starts small, and keeps about a second of work waiting. Any thread may call.
 */
final class ChunkWindow {
    static final int WIDEST = 128;

    private static final int NARROWEST = 2;
    private static final long QUICK_NANOS = Nanos.seconds(1);

    private int size = NARROWEST;

    private int unanswered;

    synchronized int size() {
        return size;
    }

    /** Waits until one more chunk may be sent, and counts it. */
    synchronized void take() {
        try {
            while (unanswered >= size) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The import was interrupted");
        }
        unanswered++;
    }

    synchronized void onAnswered(long tookNanos) {
        size = Math.clamp(tookNanos < QUICK_NANOS ? size + 1 : size - 1, NARROWEST, WIDEST);
        unanswered--;
        notifyAll();
    }
}
