package ringwatch.ingest;

import ringwatch.loop.Nanos;

/**
 * Lets steady traffic ride out a stall, of the cluster or of its senders. Credit comes in a little faster than transfers
 * have lately been decided, and fades. So traffic that keeps its pace always has some, a pause saves up for the burst
 * that follows it, and a flood runs out at once.
 */
final class Allowance {
    private static final double PACE = 1.4;
    private static final double STALLED_PACE = 0.7;
    private static final double FADE_MILLIS = 500;

    /** The loss of a leader at its slowest. */
    private static final double STALL_MILLIS = 1000;

    /** Traffic is lumpier when there is little of it. */
    private static final double SLACK = 400;

    /** A request gets in whole, so the trickle between two ticks must not be enough. */
    private static final double LEAST_CREDIT = 10;

    private static final double RATE_RISE = 0.3;
    private static final double RATE_FALL = 0.03;

    private double inTimePerMilli;
    private double credit;
    private long creditedNanos;

    Allowance(long nowNanos) {
        creditedNanos = nowNanos;
    }

    double inTimePerMilli() {
        return inTimePerMilli;
    }

    boolean covers(int underWay) {
        return credit > LEAST_CREDIT && underWay < inTimePerMilli * STALL_MILLIS + SLACK;
    }

    void spend(int transfers) {
        credit = Math.max(0, credit - transfers);
    }

    /** Whether answers came late, or at well under their recent pace. */
    boolean isStall(Steering.Period period, long nanos) {
        return period.late() > 0 || perMilli(period, nanos) <= STALLED_PACE * inTimePerMilli;
    }

    void onPeriod(Steering.Period period, long nanos) {
        double rate = perMilli(period, nanos);
        inTimePerMilli += (rate - inTimePerMilli) * (rate > inTimePerMilli ? RATE_RISE : RATE_FALL);
    }

    void tick(long nowNanos) {
        double kept = Math.exp((double) (creditedNanos - nowNanos) / Nanos.millis(1) / FADE_MILLIS);
        credit = credit * kept + PACE * inTimePerMilli * FADE_MILLIS * (1 - kept);
        creditedNanos = nowNanos;
    }

    private static double perMilli(Steering.Period period, long nanos) {
        return (double) period.inTime() * Nanos.millis(1) / nanos;
    }
}
