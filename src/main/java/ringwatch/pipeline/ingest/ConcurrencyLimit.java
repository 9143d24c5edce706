package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * How many transfers this node may have in flight. A bound on the rate would not yield when the machines slow down. It is steered by
 * the latency, as in TCP Vegas, but keeps room for a rate that the cluster has carried. Owned by the front loop.
 */
final class ConcurrencyLimit {
    /** So many are taken to be harmless before any answer shows it, and when a crowd waits at all nodes. */
    private static final int FIRST = 50;

    private static final int FOR_CROWD = 12;

    /** A step shows in the latency only after three periods or so. With less damping than that, the size would swing. */
    private static final long DAMPING_NANOS = Nanos.millis(250);

    /** While answers are quick it grows to this multiple of what is used. In an overload a burst would fill that, so there it is less. */
    private static final double HEADROOM = 2;

    private static final double HEADROOM_IN_OVERLOAD = 1.3;

    /** In a period, so that the reports keep up. */
    private static final double MOST_GROWTH = 3;

    /** Slow answers may be only those of a pause, and the transfers behind it need room. After so many periods they are a queue's. */
    private static final long PAUSE_NANOS = Nanos.millis(50);

    private static final int PAUSE_PERIODS = 4;

    /** The senders want so many times the best rate in a surge, and in a flood. The resends after a stall make no flood. */
    private static final double SURGE = 1.25;

    private static final double FLOOD = 2;

    /** What is usual is the mean of about so many periods with no queue. */
    private static final int USUAL_PERIODS = 60;

    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private double size = FIRST;
    private double floor;
    private double cap = MOST_GROWTH * FIRST;
    private int mostUsed;
    private int slowPeriods;
    private boolean isShedding;
    private int usualPeriods;
    private double usualRate;
    private double usualLateShare;

    ConcurrencyLimit(ClusterLoad cluster, LatencyTarget target) {
        this.cluster = cluster;
        this.target = target;
    }

    int size() {
        return (int) Math.max(size, floor);
    }

    /** For lines that lose nothing by waiting. */
    int withoutFloor() {
        return (int) size;
    }

    void onUsed(int inFlight) {
        mostUsed = Math.max(mostUsed, inFlight);
    }

    /** After an outage it starts small, and slow start finds the rest. */
    void onCrowd() {
        size = FOR_CROWD;
    }

    /** Slow start: an answer came so soon with so many in flight. If that leaves room for more, the size doubles with each round trip. */
    void onAnswer(int inFlight, long latencyNanos) {
        long slowestNanos = Math.max(latencyNanos, cluster.latencyNanos());
        if (size < cap && slowestNanos < target.quickNanos()) {
            size += size() < safeSize(inFlight, slowestNanos, isShedding ? target.nanos() : target.slowNanos()) ? 1 : 0;
        }
    }

    void endPeriod(int inFlight, boolean isShedding, boolean hasBulk) {
        this.isShedding = isShedding;
        boolean isFlooded = isShedding && cluster.isWantedOver(FLOOD);
        if (cluster.hasAnswers()) {
            if (!isShedding && !hasBulk && cluster.queued().all() == 0) {
                usualPeriods = Math.min(usualPeriods + 1, USUAL_PERIODS);
                usualRate += (cluster.inTimeRate() - usualRate) / usualPeriods;
                usualLateShare += (cluster.lateShare() - usualLateShare) / usualPeriods;
            } else if (isShedding && 2 * cluster.latencyNanos() > target.restingNanos() + target.slowNanos()) {
                // Noise does not make answers so slow: the cluster has lost capacity.
                usualRate -= usualRate / USUAL_PERIODS;
            }
            slowPeriods = cluster.latencyNanos() > target.nanos() && !cluster.isStalled() ? slowPeriods + 1 : 0;
            target.endPeriod(isShedding, hasBulk, isFlooded ? 0 : HEADROOM * usualLateShare);
            steer(cluster.latencyNanos(), target.nanos());
        }
        floor = floor(isFlooded);
        double needed = cluster.ownPart() * cluster.atMostIn(Math.max(target.restingNanos(), cluster.latencyNanos()));
        cap = isShedding ? Math.max(FOR_CROWD, HEADROOM_IN_OVERLOAD * needed) : MOST_GROWTH * size();
        // What one wave has shown does not stay open for the next.
        double kept = HEADROOM * Math.max(mostUsed, FIRST + cluster.ownPart() * cluster.bestIn(PAUSE_NANOS));
        size = Math.max(least(), Math.min(size, Math.min(cap, kept)));
        mostUsed = inFlight;
    }

    /** The half transfer that it gains beside the factor evens out the limits of nodes that share a queue. */
    private void steer(long latencyNanos, long targetNanos) {
        double factor = (double) (DAMPING_NANOS + targetNanos) / (double) (DAMPING_NANOS + latencyNanos);
        if (factor < 1 && target.isNearlyLate()) {
            double cut = Math.min(size, (size + mostUsed) / 2) * factor * (1 - cluster.lateShare() / 4) + 0.5;
            // A small limit that is not reached cannot be what makes answers slow.
            size = Math.max(cut, mostUsed < size && !isShedding ? Math.min(size, FIRST) : 0);
        } else if (size < Math.max(isShedding ? 0 : FIRST, safeSize(mostUsed, latencyNanos, targetNanos) + 1)) {
            size = Math.max(size, Math.min(floor, mostUsed)) * Math.max(1, factor) + 0.5;
        }
    }

    /**
     * Busy hosts and a slow log make answers slow whatever the load is. Cuts would go on in vain there, and the resends of what they
     * refuse would keep the overload going. Only in a flood, where much is refused anyway, does the usual load get no room.
     */
    private double floor(boolean isFlooded) {
        long roomNanos = Math.max(target.restingNanos(), 2 * cluster.logNanos() - PAUSE_NANOS / 2);
        if (!isShedding) {
            boolean mayBePause = slowPeriods <= (cluster.isWantedOver(SURGE) ? 0 : PAUSE_PERIODS);
            return cluster.ownPart() * cluster.bestIn(roomNanos + (mayBePause ? PAUSE_NANOS : 0));
        }
        return Math.max(
                cluster.equalPart() * cluster.bestIn(target.nanos() / 2),
                isFlooded ? 0 : cluster.equalPart() * usualRate * (double) roomNanos);
    }

    /** However slow the answers are, it allows the rate that any cluster can carry. */
    private double least() {
        return 1 + cluster.equalPart() * FairShares.LEAST_RATE * (double) Math.max(target.nanos(), cluster.latencyNanos());
    }

    /** At worst the latency grows in proportion. */
    private static double safeSize(int inFlight, long latencyNanos, long allowedNanos) {
        return inFlight * Math.clamp((double) allowedNanos / (double) (latencyNanos + 1), 1, HEADROOM);
    }
}
