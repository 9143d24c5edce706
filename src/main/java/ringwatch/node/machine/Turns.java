package ringwatch.node.machine;

import ringwatch.base.loop.Nanos;

/**
 * Says when a link may send its next packet. A packet costs many times what a frame in it does, so a link rests after each. The two ends
 * take turns, since TCP answers two packets in a row with one of its own. Owned by the link's thread.
 */
final class Turns {
    /** How soon a frame wants to leave, from least to most. */
    enum Haste {
        ALONG,
        NEXT_PACKET,
        URGENT
    }

    /** No frame is held for longer on purpose. */
    static final long LONGEST_HOLD_NANOS = Nanos.millis(12) + Ticker.TICK_NANOS;

    /** After its own packet, if the other end has sent one since, and if not. Each ends a little before a tick. */
    private static final long REST_NANOS = Nanos.millis(7);

    private static final long REST_OUT_OF_TURN_NANOS = Nanos.millis(11);

    /** While no more of a thread's links have frames waiting, they cost little in all, and each rests a tick less. */
    private static final int FEW_LINKS = 4;

    private static final long ALONG_NANOS = Nanos.millis(10);

    /** Urgent frames leave at once while the link averages a packet in this time or less often. Beyond that they share the ticks. */
    private static final long PACKET_NANOS = Nanos.millis(3);

    private static final long BURST_NANOS = 6 * PACKET_NANOS;

    private long sentNanos;
    private boolean isOwnTurn = true;

    /** When the packets so far are paid for. */
    private volatile long paidNanos;

    Turns(long nowNanos) {
        sentNanos = nowNanos - REST_OUT_OF_TURN_NANOS;
        paidNanos = nowNanos;
    }

    /** From any thread: whether an urgent frame may have a packet of its own. */
    boolean hasCredit(long nowNanos) {
        return paidNanos - nowNanos < BURST_NANOS;
    }

    /** On a tick, for the most hasty of the waiting frames, and the time when the first of them came. */
    boolean isDue(Haste haste, long firstNanos, long nowNanos, int linksWaiting) {
        long restNanos =
                (isOwnTurn ? REST_NANOS : REST_OUT_OF_TURN_NANOS) - (linksWaiting <= FEW_LINKS ? Ticker.TICK_NANOS : 0);
        return switch (haste) {
            case ALONG -> nowNanos - firstNanos >= ALONG_NANOS;
            case NEXT_PACKET -> nowNanos - sentNanos >= restNanos;
            case URGENT -> true;
        };
    }

    void onSent(long nowNanos) {
        sentNanos = nowNanos;
        isOwnTurn = false;
        long owedNanos = Math.clamp(paidNanos - nowNanos, 0, BURST_NANOS + Ticker.TICK_NANOS);
        paidNanos = nowNanos + owedNanos + PACKET_NANOS;
    }

    void onHeard() {
        isOwnTurn = true;
    }
}
