package ringwatch.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How much of its turn each node gets. That is no more than the node asks for, and less if its answers to transfers take long beside
 * the others'. Weights move in small steps, so that many clients do not all turn to one node at once. Shared by a client's lanes.
 */
final class NodeWeights {
    private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
    /** A refusal counts as an answer this slow, and no answer counts as slower. */
    static final long SLOWEST_NANOS = Duration.ofMillis(300).toNanos();
    /** A node is slow if it takes a quarter longer than the median node, and this much more. */
    private static final long SLACK_NANOS = Duration.ofMillis(5).toNanos();

    /** For a node that is just slow. The step grows with the square of how much slower it is. */
    private static final double STEP_DOWN = 0.7;

    private static final double LARGEST_STEP_DOWN = 0.25;
    private static final double STEP_UP = 1.2;
    /** A slow node keeps a trickle, which shows when it has recovered. */
    private static final double LEAST = 0.002;

    /** A node is believed down to this, so that its next answer soon tells whether it wants more again. */
    private static final double LEAST_STATED = 0.02;

    private static final Pattern PERCENT = Pattern.compile("\\d{1,2}");

    private final double[] stated;
    private final long[] sumNanos;
    private final int[] answers;
    private final long[] meanNanos;
    private long periodStartNanos;
    private double[] bySpeed;
    private volatile double[] shares;

    NodeWeights(int nodes, long nowNanos) {
        sumNanos = new long[nodes];
        answers = new int[nodes];
        meanNanos = new long[nodes];
        periodStartNanos = nowNanos;
        var even = new double[nodes];
        Arrays.fill(even, 1);
        stated = even.clone();
        bySpeed = even;
        shares = even;
    }

    /** What a {@link Call#WEIGHT_HEADER} says. One that is missing or makes no sense asks for a whole share. */
    static double statedIn(@Nullable String header) {
        return header != null && PERCENT.matcher(header).matches() ? Integer.parseInt(header) / 100.0 : 1;
    }

    /** From {@link #LEAST} to 1. */
    double of(int node) {
        return shares[node];
    }

    /** The answer stated that the node wants this part of an even share. */
    synchronized void onAnswer(int node, long tookNanos, double statedWeight, long nowNanos) {
        stated[node] = Math.max(LEAST_STATED, statedWeight);
        sumNanos[node] += Math.min(tookNanos, SLOWEST_NANOS);
        answers[node]++;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            steer();
        }
    }

    /** Only a node that answered in this period is judged, against what each took when it last did. */
    private void steer() {
        Arrays.setAll(meanNanos, node -> answers[node] == 0 ? meanNanos[node] : sumNanos[node] / answers[node]);
        var known = Arrays.stream(meanNanos).filter(nanos -> nanos > 0).sorted().toArray();
        long median = known.length == 0 ? 0 : known[(known.length - 1) / 2];
        double slowNanos = 1.25 * median + SLACK_NANOS;
        var next = bySpeed.clone();
        for (int node = 0; node < next.length; node++) {
            if (answers[node] > 0) {
                double speed = slowNanos / meanNanos[node];
                double step = speed < 1 ? Math.max(LARGEST_STEP_DOWN, STEP_DOWN * speed * speed) : STEP_UP;
                next[node] = Math.clamp(next[node] * step, LEAST, 1);
            } else if (next[node] < LEAST_STATED) {
                // The least trickle brings an answer every few seconds, and steps that wait for those would take a
                // minute.
                next[node] = Math.min(LEAST_STATED, next[node] * STEP_UP);
            }
        }
        bySpeed = lifted(next);
        shares = IntStream.range(0, next.length)
                .mapToDouble(node -> Math.min(bySpeed[node], stated[node]))
                .toArray();
        Arrays.fill(sumNanos, 0);
        Arrays.fill(answers, 0);
    }

    /**
     * Gives the better half of the nodes a whole share. In an overload, whichever node gets the most is the slowest. So all
     * would sink in turn, and the last one left would get all the calls.
     */
    private double[] lifted(double[] next) {
        var known = IntStream.range(0, next.length)
                .filter(node -> meanNanos[node] > 0)
                .mapToDouble(node -> next[node])
                .sorted()
                .toArray();
        double median = known.length == 0 ? 1 : known[known.length / 2];
        return Arrays.stream(next).map(share -> Math.min(1, share / median)).toArray();
    }
}
