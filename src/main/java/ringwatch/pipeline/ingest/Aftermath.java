package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * Says whether the load is still what a flood has left. Senders that pace their resends offer only as much as is answered, so their
 * backlog looks like a load that nearly fits, for which timeouts are borne: see journal/after-a-stall-or-a-flood.md. Owned by the front
 * loop.
 */
final class Aftermath {
    /** Three times the capacity leaves a backlog of twice the flood's time. */
    private static final int OF_FLOOD = 2;

    /** The resends after a stall look like a flood too, but earn less than this. */
    private static final long LEAST_NANOS = Nanos.seconds(4);

    /** Our client gives a transfer up after so long. */
    private static final long LONGEST_NANOS = Nanos.seconds(120);

    /** Under this multiple of the usual rate, too little would be left over to work a backlog off. */
    private static final double LEAST_OF_USUAL = 1.25;

    /** A backlog keeps the cluster full. Under this share of the flood's best rate, the flood's rules could only hold it back. */
    private static final double LEAST_OF_BEST = 0.75;

    private static final int USUAL_PERIODS = 200;

    private long leftNanos;
    private double best;
    private double usual;
    private int usualPeriods;
    private boolean isOn;

    boolean isOn() {
        return isOn;
    }

    /** {@code decided} is how many have lately been decided in time in a period. */
    void endPeriod(double decided, boolean isShedding, boolean isFlooded) {
        int gained = isShedding && isFlooded ? OF_FLOOD : -1;
        leftNanos = Math.clamp(leftNanos + gained * Admission.PERIOD_NANOS, 0, LONGEST_NANOS);
        if (leftNanos == 0 && !isShedding) {
            usualPeriods = Math.min(usualPeriods + 1, USUAL_PERIODS);
            usual += (decided - usual) / usualPeriods;
        }
        best = leftNanos == 0 ? 0 : Math.max(best, decided);
        isOn = leftNanos > LEAST_NANOS && decided > Math.max(LEAST_OF_USUAL * usual, LEAST_OF_BEST * best);
    }
}
