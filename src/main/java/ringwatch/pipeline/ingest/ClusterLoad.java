package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import ringwatch.base.loop.Nanos;

/**
 * Adds up the nodes' reports. All nodes steer by the same sums, since with figures of their own their limits would drift apart. Rates
 * are in transfers a nanosecond. Owned by the front loop.
 */
final class ClusterLoad {
    /** Rates are means over about this time. */
    static final long MEMORY_NANOS = Nanos.millis(400);

    private static final long BEST_MEMORY_NANOS = Nanos.seconds(20);
    private static final long STALE_NANOS = Nanos.millis(200);

    /** Of the answers' times, from one period with answers to the next. */
    private static final double KEPT = 0.3;

    /** A decision takes so many trips through the log. */
    static final int TRIPS = 3;

    /** A pause makes the trips of fewer periods long. */
    private static final int PAUSE_PERIODS = 4;

    /** A wave is over in fewer periods. */
    private static final int WAVE_PERIODS = 10;

    /** A rate has lasted if it is at most this multiple of the one so many periods ago. */
    private static final double MOST_RISE = 1.5;

    /** Else the nodes that happen to be ahead would add up to more than the whole. */
    private static final double BUT_FOR_CHANCE = 0.85;

    /** {@code offered} is a sum that fades. */
    private record Heard(Load load, double offered, long atNanos) {}

    private static final class Rate {
        int count;
        double latest;
        double mean;

        void endPeriod(long elapsedNanos) {
            latest = count / (double) elapsedNanos;
            mean = latest + (mean - latest) * Math.exp(-(double) elapsedNanos / MEMORY_NANOS);
            count = 0;
        }
    }

    private final int self;
    private final Map<Integer, Heard> nodes = new HashMap<>();
    private final Rate offered = new Rate();
    private final Rate distinct = new Rate();
    private final Rate shed = new Rate();
    private final Rate answered = new Rate();
    private final Rate inTime = new Rate();
    private final Rate ownAnswered = new Rate();
    private double best;

    /** The lesser of the last two periods' rates in time, since the answers of a pause come in a lump. */
    private double recent;

    private final double[] earlierInTime = new double[WAVE_PERIODS];
    private int oldestRate;

    /** Of the last periods with answers. */
    private final long[] tripNanos = new long[PAUSE_PERIODS];

    private int oldestTrip;

    // Sums that fade.
    private double answers;
    private double slow;
    private double late;
    private double sumNanos;
    private double savingNanos;

    ClusterLoad(int self) {
        this.self = self;
    }

    void hear(int node, Load load, long nowNanos) {
        int offeredThere =
                load.demands().stream().mapToInt(Load.Demand::offered).sum();
        nodes.put(node, new Heard(load, offeredTo(node) / 2 + offeredThere, nowNanos));
        offered.count += offeredThere;
        distinct.count +=
                load.demands().stream().mapToInt(Load.Demand::distinct).sum();
        shed.count += load.shed();
        ownAnswered.count += node == self ? load.answers().count() : 0;
        answered.count += load.answers().count();
        inTime.count += load.answers().count() - load.answers().late();
        answers += load.answers().count();
        slow += load.answers().slow();
        late += load.answers().late();
        sumNanos += (double) load.answers().sumNanos();
        savingNanos += (double) load.answers().savingNanos();
    }

    /**
     * @param keepsBest a lower rate says nothing of the capacity now, since a stall or the limit itself is its cause
     * @param hasBulk the lines of large requests wait at this node
     */
    void endPeriod(long elapsedNanos, long nowNanos, boolean keepsBest, boolean hasBulk) {
        nodes.values().removeIf(heard -> nowNanos - heard.atNanos > STALE_NANOS);
        double before = inTime.latest;
        for (var rate : new Rate[] {offered, distinct, shed, answered, inTime, ownAnswered}) {
            rate.endPeriod(elapsedNanos);
        }
        recent = queued().all() == 0 && !hasBulk
                ? 0
                : Math.min(inTime.latest, before == 0 && best == 0 ? inTime.latest : before);
        best *= keepsBest ? 1 : Math.exp(-(double) elapsedNanos / BEST_MEMORY_NANOS);
        best = Math.max(best, Math.min(inTime.mean, MOST_RISE * Math.min(inTime.latest, earlierInTime[oldestRate])));
        earlierInTime[oldestRate] = inTime.latest;
        oldestRate = (oldestRate + 1) % WAVE_PERIODS;
        if (hasAnswers()) {
            tripNanos[oldestTrip] = (long) (savingNanos / answers);
            oldestTrip = (oldestTrip + 1) % PAUSE_PERIODS;
            answers *= KEPT;
            slow *= KEPT;
            late *= KEPT;
            sumNanos *= KEPT;
            savingNanos *= KEPT;
        }
    }

    /** Without any in the last period, the next four say how it was before. */
    boolean hasAnswers() {
        return answered.latest > 0;
    }

    long latencyNanos() {
        return (long) (sumNanos / answers);
    }

    /** How long the log alone makes a decision take, pauses apart. */
    long logNanos() {
        return TRIPS * Arrays.stream(tripNanos).filter(nanos -> nanos > 0).min().orElse(0);
    }

    double slowShare() {
        return slow / answers;
    }

    double lateShare() {
        return late / answers;
    }

    double inTimeRate() {
        return inTime.mean;
    }

    /** How many the highest lasting rate of the last seconds decides in time, in so long. */
    double bestIn(long nanos) {
        return best * (double) nanos;
    }

    /** The same at the rate of this moment, which may be only a wave's. It is 0 unless transfers wait for room. */
    double recentIn(long nanos) {
        return recent * (double) nanos;
    }

    /** How many it can answer in so long: by its best rate, its present one, or that of any cluster. */
    double atMostIn(long nanos) {
        return Math.max(FairShares.LEAST_RATE, Math.max(best, answered.mean)) * (double) nanos;
    }

    /** Whether answers, late ones too, come at over this share of the best rate. */
    boolean runsAt(double share) {
        return answered.mean > share * Math.max(FairShares.LEAST_RATE, best);
    }

    /** The share of that rate at which they come, up to 1. */
    double speed() {
        return Math.min(1, answered.mean / atMostIn(1));
    }

    /** Whether the last period had under a third of the answers that the cluster can give. */
    boolean isStalled() {
        return 3 * answered.latest < best;
    }

    /** Whether the senders want twice what the cluster has been seen to decide. The resends after a stall make no flood. */
    boolean isFlooded() {
        return distinct.mean > 2 * atMostIn(1);
    }

    /** Whether all that they send, resends too, is under this share of the best rate. */
    boolean isOfferedUnder(double share) {
        return offered.mean < share * best;
    }

    /** Whether over this share of that is being shed, and was in the last period. */
    boolean shedsOver(double share) {
        return shed.mean > share * offered.mean && shed.latest > share * offered.latest;
    }

    /** One node's part of the cluster, among those that have transfers. */
    double equalPart() {
        return 1 / Math.max(1, sum(heard -> heard.load.isIdle() ? 0 : 1));
    }

    /** The same, or this node's part of what is sent if that is more. */
    double partOffered() {
        return Math.max(equalPart(), offeredTo(self) / (1 + sum(Heard::offered)));
    }

    /** The same, or its part of what is answered. */
    double partAnswered() {
        return Math.max(equalPart(), answered.mean > 0 ? BUT_FOR_CHANCE * ownAnswered.mean / answered.mean : 0);
    }

    int hard() {
        return (int) sum(heard -> heard.load.hard());
    }

    Load.Queued queued() {
        return new Load.Queued(
                (int) sum(heard -> heard.load.queued().all()),
                (int) sum(heard -> heard.load.queued().overdue()),
                (int) sum(heard -> heard.load.queued().overdueRequests()));
    }

    private double offeredTo(int node) {
        var heard = nodes.get(node);
        return heard == null ? 0 : heard.offered;
    }

    private double sum(ToDoubleFunction<Heard> part) {
        return nodes.values().stream().mapToDouble(part).sum();
    }
}
