package ringwatch.dataset;

import ringwatch.loop.Nanos;

/**
 * How many chunks may be under way. A slow cluster that is given too many answers none in time, and then spends itself
 * on their resends. So the window starts small, and keeps about a second of work waiting. Any thread may call.
 */
final class ChunkWindow {
    static final int WIDEST = 32;

    private static final int NARROWEST = 2;
    private static final long QUICK_NANOS = Nanos.seconds(1);

    private int size = NARROWEST;

    synchronized int size() {
        return size;
    }

    synchronized void onAnswered(long tookNanos) {
        size = Math.clamp(tookNanos < QUICK_NANOS ? size + 1 : size - 1, NARROWEST, WIDEST);
    }
}
