package ringwatch.ingest;

import java.util.HashMap;
import java.util.Map;
import ringwatch.loop.Nanos;

/**
 * Bounds the transfers that this node has under way, so that those it lets in are decided in time.
 *
 * <p>The bound is the recent rate of decisions times a horizon. The horizon is long while queues drain, so that a short
 * stall refuses nobody. When even the fastest answer of a period was slow, a queue is standing (the test is CoDel's),
 * and the horizon shrinks to well inside the deadline. Owned by the front loop.
 */
final class Admission {
    private static final long PERIOD_NANOS = Nanos.millis(100);
    private static final long STANDING_NANOS = Nanos.millis(60);
    private static final long DRAINED_NANOS = Nanos.millis(30);
    private static final double CALM_HORIZON_PERIODS = 2.5;
    private static final double CROWDED_HORIZON_PERIODS = 0.5;
    private static final int CALM_FLOOR = 1000;
    private static final int CROWDED_FLOOR = 32;
    private static final int PERIODS_TO_CALM = 10;
    private static final double SMOOTHING = 0.3;

    private final Map<String, Integer> bySender = new HashMap<>();
    private int underWay;
    private double decidedPerPeriod;
    private int crowdedPeriodsLeft;
    private long periodStartNanos;
    private int answered;
    private int decided;
    private long fastestNanos = Long.MAX_VALUE;
    private long totalNanos;
    private boolean refused;

    Admission(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** A sender with little under way gets in even at the bound, so that one bank's flood cannot starve the others. */
    boolean admits(String sender, int transfers) {
        int limit = limit();
        int own = bySender.getOrDefault(sender, 0);
        boolean isLight = own == 0 || own + transfers <= limit / (2 * bySender.size());
        boolean admits = underWay == 0
                || underWay + transfers <= limit
                || (isLight && underWay <= 2 * Math.max(limit, Intake.MAX_UNPACED));
        refused |= !admits;
        return admits;
    }

    /** The cluster takes nothing for now. The quiet that follows is no sign that the crowd has gone. */
    void onRefusedForWantOfHeadroom() {
        refused = true;
    }

    void onLetIn(String sender, int transfers) {
        underWay += transfers;
        bySender.merge(sender, transfers, Integer::sum);
    }

    void onAnswered(String sender, long tookNanos, boolean inTime) {
        underWay--;
        bySender.computeIfPresent(sender, (_, count) -> count == 1 ? null : count - 1);
        answered++;
        decided += inTime ? 1 : 0;
        fastestNanos = Math.min(fastestNanos, tookNanos);
        totalNanos += tookNanos;
    }

    void tick(long nowNanos) {
        long elapsed = nowNanos - periodStartNanos;
        if (elapsed < PERIOD_NANOS) {
            return;
        }
        decidedPerPeriod += SMOOTHING * ((double) decided * PERIOD_NANOS / elapsed - decidedPerPeriod);
        boolean isStanding = answered >= CROWDED_FLOOR && fastestNanos >= STANDING_NANOS;
        boolean staysCrowded = crowdedPeriodsLeft > 0 && refused && totalNanos >= answered * DRAINED_NANOS;
        crowdedPeriodsLeft = isStanding || staysCrowded ? PERIODS_TO_CALM : Math.max(0, crowdedPeriodsLeft - 1);
        periodStartNanos = nowNanos;
        answered = 0;
        decided = 0;
        totalNanos = 0;
        fastestNanos = Long.MAX_VALUE;
        refused = false;
    }

    private int limit() {
        return crowdedPeriodsLeft > 0
                ? Math.max(CROWDED_FLOOR, (int) (decidedPerPeriod * CROWDED_HORIZON_PERIODS))
                : Math.max(CALM_FLOOR, (int) (decidedPerPeriod * CALM_HORIZON_PERIODS));
    }
}
