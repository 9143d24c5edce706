package ringwatch.ingest;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the transfers that this node has under way, so that those it lets in are decided in time.
 *
 * <p>While the node is calm the bound is a quarter of a second's worth, so that a short stall refuses nobody. When most
 * answers stay slow, a queue is standing and the node is crowded. The bound is then steered, until nobody is refused any
 * more. Owned by the front loop.
 */
final class Admission {
    private static final int SLOW_PERIODS_TO_CROWD = 3;
    private static final int PERIODS_TO_CALM = 10;
    private static final double CALM_HORIZON_PERIODS = 2.5;
    private static final double RATE_SMOOTHING = 0.3;

    private final int calmFloor;
    private final Map<String, Integer> bySender = new HashMap<>();
    private final Steering steering = new Steering();
    private long periodStartNanos;
    private boolean refused;
    private int underWay;
    private double limit;
    private double inTimePerPeriod;
    private int slowPeriods;
    private int crowdedPeriodsLeft;

    /** An idle node lets in {@code calmFloor} at once, before it knows what the cluster can take. */
    Admission(int calmFloor, long nowNanos) {
        this.calmFloor = calmFloor;
        this.limit = calmFloor;
        this.periodStartNanos = nowNanos;
    }

    /** A sender with little under way gets in even at the bound, so that one bank's flood cannot starve the others. */
    boolean admits(String sender, int transfers) {
        int own = bySender.getOrDefault(sender, 0);
        boolean isLight = own == 0 || own + transfers <= limit / (2 * bySender.size());
        boolean admits = underWay < limit || (isLight && underWay <= 2 * Math.max(limit, Intake.MAX_UNPACED));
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

    void onAnswered(String sender, long tookNanos) {
        underWay--;
        bySender.computeIfPresent(sender, (_, count) -> count == 1 ? null : count - 1);
        if (steering.record(tookNanos) && slowPeriods > 0) {
            // A timeout's check is still in the queue, so its place is not given to another transfer.
            limit = Math.max(Steering.FLOOR, limit - 1);
        }
    }

    void tick(long nowNanos) {
        long elapsed = nowNanos - periodStartNanos;
        if (elapsed < Steering.PERIOD_NANOS) {
            return;
        }
        var period = steering.endPeriod(limit, refused);
        period.ifPresent(answers -> slowPeriods = answers.isSlow() ? slowPeriods + 1 : 0);
        double inTime = (double) period.map(Steering.Period::inTime).orElse(0L) * Steering.PERIOD_NANOS / elapsed;
        inTimePerPeriod += RATE_SMOOTHING * (inTime - inTimePerPeriod);
        boolean isCrowded = (period.isPresent() && slowPeriods >= SLOW_PERIODS_TO_CROWD)
                || (refused && (slowPeriods > 0 || crowdedPeriodsLeft > 0));
        crowdedPeriodsLeft = isCrowded ? PERIODS_TO_CALM : Math.max(0, crowdedPeriodsLeft - 1);
        double calm = Math.max(calmFloor, inTimePerPeriod * CALM_HORIZON_PERIODS);
        double steered = limit * period.map(Steering.Period::change).orElse(1.0);
        limit = crowdedPeriodsLeft == 0 ? calm : Math.clamp(steered, Steering.FLOOR, calm);
        periodStartNanos = nowNanos;
        refused = false;
    }
}
