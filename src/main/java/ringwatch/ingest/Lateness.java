package ringwatch.ingest;

/**
 * Tells overload from a stall by their timeouts. A stall makes nearly all answers late, and then none. Overload keeps making
 * some late, though the median may look usual: one saturated node holds up only the checks that need it.
 */
final class Lateness {
    private static final double STALLED_SHARE = 0.8;
    private static final double KEPT_BY_A_GOOD_PERIOD = 0.8;
    private static final int PERIODS_TO_DOUBT = 3;
    private static final int PERIODS_TO_CROWD = 15;
    private static final int MOST_PERIODS = 20;

    private int periods;
    private boolean wasLate;

    void onPeriod(Steering.Period period) {
        wasLate = period.tailMillis() >= Steering.LATE_MILLIS;
        if (!wasLate) {
            periods = (int) (periods * KEPT_BY_A_GOOD_PERIOD);
        } else if (period.lateShare() < STALLED_SHARE) {
            periods = Math.min(periods + 1, MOST_PERIODS);
        }
    }

    /** The last period's timeouts were not the first, so they are no trait of slow machines either. */
    boolean showsOverload() {
        return wasLate && periods >= PERIODS_TO_DOUBT;
    }

    /** They have gone on for longer than a stall's backlog or a merge explains. */
    boolean callsForRefusals() {
        return periods >= PERIODS_TO_CROWD;
    }
}
