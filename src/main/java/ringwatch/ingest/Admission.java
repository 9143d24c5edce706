package ringwatch.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import ringwatch.loop.Nanos;

/**
 * Bounds the transfers that this node has under way, so that those it lets in are decided in time.
 *
 * <p>While the node is calm the bound is a quarter of a second's worth, so that a short stall refuses nobody. When most
 * answers stay slow, a queue is standing and the node is crowded. The bound then steers the slow end of the answers to a
 * target, until nobody is refused any more. Owned by the front loop.
 */
final class Admission {
    private static final long PERIOD_NANOS = Nanos.millis(100);
    private static final int SLOW_PERIODS_TO_CROWD = 3;
    private static final int PERIODS_TO_CALM = 10;
    private static final double CALM_HORIZON_PERIODS = 2.5;
    private static final int CROWDED_FLOOR = 16;

    private static final double MOST_GROWTH = 1.15;
    private static final double UNQUEUED_GROWTH = 1.4;
    private static final double RATE_SMOOTHING = 0.3;
    private static final long LATE_MILLIS = 130;
    private static final double TAIL_PERCENTILE = 95;

    /** Refusing cannot cure slow machines, so the target lies above the tail that is usual when nothing queues. */
    private static final double MIN_TARGET_MILLIS = 55;

    private static final double QUEUEING_MILLIS = 15;

    /** What is usual falls within a second and rises over five, so that the start of an overload hardly moves it. */
    private static final double USUAL_FALL = 0.1;

    private static final double USUAL_RISE = 0.02;

    private final int calmFloor;
    private final Map<String, Integer> bySender = new HashMap<>();
    private final Histogram tookMillis = new Histogram(2);
    private long periodStartNanos;
    private boolean refused;
    private int underWay;
    private double limit;
    private double inTimePerPeriod;
    private double usualTailMillis = MIN_TARGET_MILLIS - QUEUEING_MILLIS;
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
        long millis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(tookNanos), 1, LATE_MILLIS);
        tookMillis.recordValue(millis);
        if (millis == LATE_MILLIS && slowPeriods > 0) {
            // A timeout's check is still in the queue, so its place is not given to another transfer.
            limit = Math.max(CROWDED_FLOOR, limit - 1);
        }
    }

    void tick(long nowNanos) {
        long elapsed = nowNanos - periodStartNanos;
        if (elapsed < PERIOD_NANOS) {
            return;
        }
        double inTime = (double) tookMillis.getCountBetweenValues(0, LATE_MILLIS - 1) * PERIOD_NANOS / elapsed;
        inTimePerPeriod += RATE_SMOOTHING * (inTime - inTimePerPeriod);
        double change = tookMillis.getTotalCount() > 0 ? judgeAnswers() : 1;
        boolean isCrowded =
                slowPeriods >= SLOW_PERIODS_TO_CROWD || (refused && (slowPeriods > 0 || crowdedPeriodsLeft > 0));
        crowdedPeriodsLeft = isCrowded ? PERIODS_TO_CALM : Math.max(0, crowdedPeriodsLeft - 1);
        double calm = Math.max(calmFloor, inTimePerPeriod * CALM_HORIZON_PERIODS);
        limit = crowdedPeriodsLeft == 0 ? calm : Math.clamp(limit * change, CROWDED_FLOOR, calm);
        periodStartNanos = nowNanos;
        refused = false;
        tookMillis.reset();
    }

    /** Returns the factor for a crowded node's bound. */
    private double judgeAnswers() {
        double tail = (double) tookMillis.getValueAtPercentile(TAIL_PERCENTILE);
        double target = Math.max(MIN_TARGET_MILLIS, usualTailMillis + QUEUEING_MILLIS);
        slowPeriods = (double) tookMillis.getValueAtPercentile(50) > target ? slowPeriods + 1 : 0;
        // Near the floor this node causes no queue, so what it then sees is the machines' own slowness.
        if (!refused || limit <= 4 * CROWDED_FLOOR || tail < usualTailMillis) {
            usualTailMillis += (tail - usualTailMillis) * (tail < usualTailMillis ? USUAL_FALL : USUAL_RISE);
        }
        // Answers lag the bound by about a period, so going the whole way at once would overshoot.
        return tail <= usualTailMillis + QUEUEING_MILLIS / 3 && tail < LATE_MILLIS
                ? UNQUEUED_GROWTH
                : Math.min(Math.sqrt(target / tail), MOST_GROWTH);
    }
}
