package ringwatch.tools.bench;

import java.time.Duration;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Share;

/**
 * Which live transfers one client sends, and when, whatever the cluster does. The rate rises evenly through the warm-up
 * and then stays. A transfer's <i>turn</i> is its number in this client's order of sending, from 0.
 *
 * @param rate transfers a second, over all clients
 * @param lines in one request; 1 means single JSON, and more NDJSON
 */
public record Schedule(long firstBlock, Share share, double rate, int lines, Duration warmUp, Duration duration) {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double MAX_TURNS = 1e9;

    public Schedule {
        if (!(rate >= 1) || lines < 1 || warmUp.isNegative() || !duration.isPositive() || firstBlock < 0) {
            throw new IllegalArgumentException("The rate, the lines and the duration must be positive");
        }
        if (rate / share.of() * warmUp.plus(duration).toSeconds() > MAX_TURNS) {
            throw new IllegalArgumentException("One client sends at most a billion transfers in a run; use --part");
        }
    }

    /** That of another client of the same run. */
    Schedule of(Share other) {
        return new Schedule(firstBlock, other, rate, lines, warmUp, duration);
    }

    public int turns() {
        return wholeRequests(warmUpTurns() + ownRate() * duration.toNanos() / NANOS_PER_SECOND);
    }

    /** The first block that no client of this run touches. */
    long endBlock() {
        return firstBlock + (long) Math.ceilDiv(turns(), Meridian.BLOCK) * share.of();
    }

    double ownRate() {
        return rate / share.of();
    }

    int firstMeasuredTurn() {
        return wholeRequests(warmUpTurns());
    }

    /**
     * When the request that carries this turn is due, from the start of the run. It has no branch, since compiled code is thrown away
     * when it first takes a new one, and that would be just as the measuring begins.
     */
    long dueNanos(int turn) {
        double nanosAtFullRate = (turn - turn % lines) / ownRate() * NANOS_PER_SECOND;
        double ofWarmUp = Math.min(nanosAtFullRate, warmUp.toNanos() / 2.0);
        return (long) (Math.sqrt(2 * ofWarmUp * warmUp.toNanos()) + nanosAtFullRate - ofWarmUp);
    }

    long liveIndex(int turn) {
        return (firstBlock + share.piece(turn / Meridian.BLOCK)) * Meridian.BLOCK + turn % Meridian.BLOCK;
    }

    /** Negative if this client does not send that transfer in this run. */
    int turn(long liveIndex) {
        long block = liveIndex / Meridian.BLOCK - firstBlock;
        long turn = block / share.of() * Meridian.BLOCK + liveIndex % Meridian.BLOCK;
        return block >= 0 && share.includes(block) && turn < turns() ? (int) turn : -1;
    }

    private double warmUpTurns() {
        return ownRate() * warmUp.toNanos() / NANOS_PER_SECOND / 2;
    }

    private int wholeRequests(double turns) {
        return (int) Math.ceil(turns / lines) * lines;
    }
}
