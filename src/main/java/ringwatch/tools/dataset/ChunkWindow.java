package ringwatch.tools.dataset;

import java.util.concurrent.CancellationException;
import ringwatch.base.loop.Nanos;

/**
 * How many chunks may be unanswered. A slow cluster that is given too many answers none in time, and then spends itself
 * on their resends. So the window starts small, and keeps about a second of work waiting. Any thread may call.
 */
final class ChunkWindow {
    static final int WIDEST = 512;

    private static final int NARROWEST = 2;
    private static final long QUICK_NANOS = Nanos.seconds(1);

    /**
     * Once it has met a slow answer, a window grows by a fixed step for each windowful of quick ones, and shrinks by a share of
     * itself for a windowful of slow ones. As in TCP, that evens out the windows of several loaders.
     */
    private static final double STEP_UP = 6;

    private static final double SHARE_DOWN = 0.25;

    private double size = NARROWEST;
    private boolean isStarting = true;

    private int unanswered;

    synchronized int size() {
        return (int) size;
    }

    /** Waits until one more chunk may be sent, and counts it. */
    synchronized void take() {
        try {
            while (unanswered >= size()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The import was interrupted");
        }
        unanswered++;
    }

    synchronized void onAnswered(long tookNanos) {
        boolean isQuick = tookNanos < QUICK_NANOS;
        isStarting &= isQuick;
        size = Math.clamp(size + (isStarting ? 1 : isQuick ? STEP_UP / size : -SHARE_DOWN), NARROWEST, WIDEST);
        unanswered--;
        notifyAll();
    }
}
