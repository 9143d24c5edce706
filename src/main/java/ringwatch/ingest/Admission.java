package ringwatch.ingest;

import java.util.HashMap;
import java.util.Map;
import ringwatch.loop.Nanos;

/**
 * Bounds the transfers that this node has under way, so that those it lets in are decided in time.
 *
 * <p>While queues drain, the bound is a quarter of a second's worth, so that a short stall refuses nobody. When even the
 * fastest answers stay slow, a queue is standing (the test is CoDel's). The node is then crowded: the bound shrinks while
 * answers are slow and grows while they are quick, until nobody is refused. Owned by the front loop.
 */
final class Admission {
    private static final long PERIOD_NANOS = Nanos.millis(100);
    private static final long STANDING_NANOS = Nanos.millis(70);
    private static final int STANDING_PERIODS = 2;
    private static final int PERIODS_TO_CALM = 10;

    /** A crowded node shrinks its bound when the mean is above the first, or above the second with a tail past the third. */
    private static final long SLOW_MEAN_NANOS = Nanos.millis(70);

    private static final long BUSY_MEAN_NANOS = Nanos.millis(50);
    private static final long TAIL_NANOS = Nanos.millis(110);
    private static final long NEARING_NANOS = Nanos.millis(80);
    private static final double TAIL_SHARE = 0.01;

    private static final double CALM_HORIZON_PERIODS = 2.5;
    private static final double CROWDED_HORIZON_PERIODS = 0.6;
    private static final int CALM_FLOOR = 1000;
    private static final int CROWDED_FLOOR = 32;
    private static final double SHRINK = 0.85;
    private static final double GROW = 1.1;
    private static final double CREEP = 1.01;
    private static final double SMOOTHING = 0.3;

    /** What happened in one period. */
    private static final class Period {
        final long startNanos;
        int answered;
        int nearing;
        int inTail;
        long fastestNanos = Long.MAX_VALUE;
        long totalNanos;
        boolean refused;

        Period(long startNanos) {
            this.startNanos = startNanos;
        }

        boolean isSlow() {
            return totalNanos > answered * (inTail > answered * TAIL_SHARE ? BUSY_MEAN_NANOS : SLOW_MEAN_NANOS);
        }
    }

    private final Map<String, Integer> bySender = new HashMap<>();
    private Period period;
    private int underWay;
    private double inTimePerPeriod;
    private double limit = CALM_FLOOR;
    private int standingPeriods;
    private int crowdedPeriodsLeft;

    Admission(long nowNanos) {
        period = new Period(nowNanos);
    }

    /** A sender with little under way gets in even at the bound, so that one bank's flood cannot starve the others. */
    boolean admits(String sender, int transfers) {
        int own = bySender.getOrDefault(sender, 0);
        boolean isLight = own == 0 || own + transfers <= limit / (2 * bySender.size());
        boolean admits = underWay < limit || (isLight && underWay <= 2 * Math.max(limit, Intake.MAX_UNPACED));
        period.refused |= !admits;
        return admits;
    }

    /** The cluster takes nothing for now. The quiet that follows is no sign that the crowd has gone. */
    void onRefusedForWantOfHeadroom() {
        period.refused = true;
    }

    void onLetIn(String sender, int transfers) {
        underWay += transfers;
        bySender.merge(sender, transfers, Integer::sum);
    }

    void onAnswered(String sender, long tookNanos) {
        underWay--;
        bySender.computeIfPresent(sender, (_, count) -> count == 1 ? null : count - 1);
        period.answered++;
        period.nearing += tookNanos > NEARING_NANOS ? 1 : 0;
        period.inTail += tookNanos > TAIL_NANOS ? 1 : 0;
        period.fastestNanos = Math.min(period.fastestNanos, tookNanos);
        period.totalNanos += tookNanos;
        if (tookNanos > TAIL_NANOS && standingPeriods > 0) {
            // Behind a standing queue, a late answer's place is not given to another transfer, which would be late too.
            limit = Math.max(CROWDED_FLOOR, limit - 1);
        }
    }

    void tick(long nowNanos) {
        long elapsed = nowNanos - period.startNanos;
        if (elapsed < PERIOD_NANOS) {
            return;
        }
        inTimePerPeriod +=
                SMOOTHING * ((double) (period.answered - period.inTail) * PERIOD_NANOS / elapsed - inTimePerPeriod);
        if (period.answered > 0) {
            standingPeriods = period.fastestNanos >= STANDING_NANOS ? standingPeriods + 1 : 0;
        }
        boolean isStanding = standingPeriods >= STANDING_PERIODS && period.answered >= CROWDED_FLOOR;
        boolean wasCrowded = crowdedPeriodsLeft > 0;
        crowdedPeriodsLeft =
                isStanding || (wasCrowded && period.refused) ? PERIODS_TO_CALM : Math.max(0, crowdedPeriodsLeft - 1);
        double calm = Math.max(CALM_FLOOR, inTimePerPeriod * CALM_HORIZON_PERIODS);
        limit = crowdedPeriodsLeft == 0 ? calm : Math.clamp(crowdedLimit(isStanding), CROWDED_FLOOR, calm);
        period = new Period(nowNanos);
    }

    private double crowdedLimit(boolean isStanding) {
        if (isStanding) {
            return Math.min(limit * SHRINK, Math.max(limit / 2, inTimePerPeriod * CROWDED_HORIZON_PERIODS));
        } else if (period.answered == 0) {
            return limit;
        }
        // Growing slows well before the tail begins, or each probe for more room would cost a few timeouts.
        return limit * (period.isSlow() ? SHRINK : period.nearing > period.answered * TAIL_SHARE ? CREEP : GROW);
    }
}
