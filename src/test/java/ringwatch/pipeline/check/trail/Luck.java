package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.SplittableRandom;

/**
 * The delays that one transfer meets among busy small machines, in milliseconds. Each machine stands still now and then, and some
 * moments are slower than others on all of them. It is fitted to a run at full size: an urgent trip takes 5.4 ms, and 31 at p99,
 * and a trip through the log 15 and 34. It has no queues, and no stall that would time out every check.
 */
final class Luck {
    static final int ASKER = -1;

    private static final double ONE_WAY = 2.4;
    private static final double ONE_WAY_SIGMA = 0.55;
    private static final double TRIP_THROUGH_LOG = 15;
    private static final double LONGEST_REST = 4.6;
    private static final double STALL = 10;
    private static final double LONGEST_STALL = 60;
    private static final double BETWEEN_STALLS = 600;

    /** From the asker's notice until another node's writer has it. */
    private static final double WRITER_LAG = 3;

    private static final double ANSWER_PER_PROBE = 0.003;
    private static final double ABSORB_PER_PROBE = 0.002;
    private static final double ABSORB_PER_EDGE = 0.0006;

    /** All that it draws for itself is the same in every design. */
    private final class Machine {
        final SplittableRandom own;
        final double writerLag;

        Machine(int number) {
            own = new SplittableRandom(seed * 1_000_003 + number);
            writerLag = WRITER_LAG * Math.exp(own.nextGaussian());
            double at = from - 2 * LONGEST_STALL;
            for (int i = 0; i < stalls.length; i += 2) {
                stalls[i] = at += BETWEEN_STALLS * own.nextExponential();
                stalls[i + 1] = at += Math.min(STALL * Math.exp(own.nextGaussian()), LONGEST_STALL);
            }
        }

        /** Where each begins and ends. */
        final double[] stalls = new double[8];
    }

    private final long seed;
    private final double from;
    private final SplittableRandom random;
    private final double slowness;
    private final Int2ObjectOpenHashMap<Machine> machines = new Int2ObjectOpenHashMap<>(2);

    Luck(long seed, double from) {
        this.seed = seed;
        this.from = from;
        random = new SplittableRandom(seed);
        slowness = spread(0.25);
    }

    double tripThroughLog() {
        return TRIP_THROUGH_LOG * slowness * spread(0.25);
    }

    /** When the answer is back, for a question that leaves now and needs the notice that the asker had at {@code noticeAt}. */
    double answeredAt(double now, int copy, boolean isUrgent, double noticeAt, int probes) {
        double arrivedAt = running(ASKER, now) + oneWay(isUrgent);
        double takenAt = running(copy, Math.max(arrivedAt, noticeAt + machine(copy).writerLag));
        return running(ASKER, takenAt + slowness * probes * ANSWER_PER_PROBE + oneWay(isUrgent));
    }

    double absorbing(int probes, int edges) {
        return slowness * (probes * ABSORB_PER_PROBE + edges * ABSORB_PER_EDGE);
    }

    /** The first moment from this one on at which a machine runs. */
    double running(int number, double at) {
        double[] stalls = machine(number).stalls;
        for (int i = 0; i < stalls.length && stalls[i] <= at; i += 2) {
            at = Math.max(at, stalls[i + 1]);
        }
        return at;
    }

    private Machine machine(int number) {
        return machines.computeIfAbsent(number, _ -> new Machine(number));
    }

    double oneWay(boolean isUrgent) {
        return (isUrgent ? 0 : random.nextDouble(LONGEST_REST)) + slowness * ONE_WAY * spread(ONE_WAY_SIGMA);
    }

    private double spread(double sigma) {
        return Math.exp(sigma * random.nextGaussian());
    }
}
