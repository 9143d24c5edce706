package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import ringwatch.base.loop.Nanos;

/**
 * Adds up the nodes' reports. All nodes steer by the same sums, since with figures of their own their limits would drift apart. Owned
 * by the front loop.
 */
final class ClusterLoad {
    private static final long STALE_NANOS = Nanos.millis(200);

    /** Of the answers, from one period to the next. */
    private static final double KEPT = 0.25;

    /** In a large cluster some node always has a few waiting. What is decided in this time is no queue of the cluster's. */
    private static final long FEW_NANOS = Nanos.millis(2);

    /** A decision takes so many trips through the log. */
    private static final int TRIPS = 3;

    /** A pause makes the trips of fewer periods long. */
    private static final int LASTING_PERIODS = 4;

    /** {@code offered} is a sum that fades. */
    private record Heard(Load.Queued queued, double offered, boolean isBusy, int hard, long atNanos) {}

    private final Map<Integer, Heard> nodes = new HashMap<>();
    private final Throughput throughput = new Throughput(Nanos.seconds(20));
    private final long[] tripNanos = new long[LASTING_PERIODS];
    private int oldestTrip;
    private double answers;
    private double slow;
    private double late;
    private double sumNanos;
    private double savingNanos;
    private double baseSumNanos;
    private double targetSumNanos;
    private boolean hasNews;
    private int shed;
    private int overdue;

    void hear(int node, Load load, long nowNanos) {
        double offered = offeredTo(node) / 2
                + load.demands().stream().mapToInt(Load.Demand::offered).sum();
        nodes.put(node, new Heard(load.queued(), offered, !load.demands().isEmpty(), load.hard(), nowNanos));
        overdue = sum(Load.Queued::overdue);
        int count = load.answers().count();
        hasNews |= count > 0;
        answers += count;
        slow += load.answers().slow();
        late += load.answers().late();
        sumNanos += (double) load.answers().sumNanos();
        savingNanos += (double) load.answers().savingNanos();
        baseSumNanos += count * (double) load.levels().baseNanos();
        targetSumNanos += count * (double) load.levels().targetNanos();
        shed += load.shed();
    }

    /** After the sums have been used. */
    void endPeriod(long nowNanos) {
        nodes.values().removeIf(heard -> nowNanos - heard.atNanos > STALE_NANOS);
        throughput.endPeriod((1 - KEPT) * (answers - late));
        if (hasNews) {
            tripNanos[oldestTrip] = (long) (savingNanos / answers);
            oldestTrip = (oldestTrip + 1) % LASTING_PERIODS;
        }
        answers *= KEPT;
        slow *= KEPT;
        late *= KEPT;
        sumNanos *= KEPT;
        savingNanos *= KEPT;
        baseSumNanos *= KEPT;
        targetSumNanos *= KEPT;
        shed = 0;
        hasNews = false;
    }

    /** Whether hardly anything is being decided in time. */
    boolean isIdle() {
        return answers - late < 1;
    }

    /** Without any in this period, the next three say nothing. */
    boolean hasAnswers() {
        return hasNews;
    }

    long latencyNanos() {
        return (long) (sumNanos / answers);
    }

    /** How long the log alone makes a decision take, pauses apart. */
    long logNanos() {
        return TRIPS * Arrays.stream(tripNanos).min().orElseThrow();
    }

    /** In a period. */
    double offered() {
        return nodes.values().stream().mapToDouble(Heard::offered).sum() / 2;
    }

    double partOfferedTo(int node) {
        return offeredTo(node) / (1 + 2 * offered());
    }

    double slowShare() {
        return slow / answers;
    }

    double lateShare() {
        return late / answers;
    }

    double latePerPeriod() {
        return (1 - KEPT) * late;
    }

    /** The nodes' mean, by their answers. */
    LatencyTarget.Levels levels() {
        return new LatencyTarget.Levels((long) (baseSumNanos / answers), (long) (targetSumNanos / answers));
    }

    /** In this period, for each answer. */
    double shedPerAnswer() {
        return shed / Math.max(1, answers);
    }

    Throughput throughput() {
        return throughput;
    }

    /** How many nodes are being sent transfers, and at least one. */
    int busyNodes() {
        return (int) Math.max(1, nodes.values().stream().filter(Heard::isBusy).count());
    }

    int hard() {
        return nodes.values().stream().mapToInt(Heard::hard).sum();
    }

    boolean hasQueue() {
        return sum(Load.Queued::all) > throughput.in(FEW_NANOS);
    }

    boolean hasOverdue() {
        return overdue > throughput.in(FEW_NANOS);
    }

    int overdue() {
        return overdue;
    }

    int overdueRequests() {
        return sum(Load.Queued::overdueRequests);
    }

    private double offeredTo(int node) {
        var heard = nodes.get(node);
        return heard == null ? 0 : heard.offered;
    }

    private int sum(ToIntFunction<Load.Queued> part) {
        int sum = 0;
        for (var heard : nodes.values()) {
            sum += part.applyAsInt(heard.queued);
        }
        return sum;
    }
}
