package ringwatch.pipeline.ingest;

/**
 * The rate that the cluster has shown it can carry, for which the concurrency limits always leave room. Busy hosts and long searches
 * make answers slow whatever the load is. Without this, cuts would go on in vain, and the resends of what they refuse would keep the
 * overload going: see journal/shedding-that-ends.md. Owned by the front loop.
 */
final class ProvenRate {
    /** It is the mean of about so many periods. */
    private static final int PERIODS = 40;

    /** Of the share that is late at any load, which the first second of a flood must not raise. */
    private static final int USUAL_PERIODS = 200;

    /** A flood proves this share of the best rate that it brought, which came with too many timeouts. */
    private static final double OF_FLOOD = 0.6;

    /** With more late than this, less load would have more decided in time. */
    private static final double MOST_LATE = 0.05;

    /** Five times what is promised, since the first moment of a stall counts too. */
    private static final double FEW_LATE = 0.005;

    /** In a flood much is refused anyway, so there only this share more than usual may be late. */
    private static final double MORE_LATE_IN_FLOOD = 0.003;

    /** Fewer timeouts are not worth more than the rest of the proven rate, as a mean of so many periods. */
    private static final double LEAST_KEPT = 0.95;

    private static final int LATELY_PERIODS = 10;
    private static final double TRUST_STEP = 0.025;

    private double perPeriod;
    private double lately;
    private double usualLateShare;

    /** From 0 to 1. It falls while most periods of an overload have too many late, as when the cluster has lost capacity. */
    private double trust = 1;

    /** How many it decides in this time. */
    double in(long nanos) {
        return trust * perPeriod * (double) nanos / Admission.PERIOD_NANOS;
    }

    /** How many have lately been decided in time in a period. */
    double lately() {
        return lately;
    }

    boolean isUsuallyInTime() {
        return usualLateShare < FEW_LATE;
    }

    boolean isNearlyMet() {
        return lately > LEAST_KEPT * perPeriod;
    }

    /** For a period with answers. While load is held back, a lower rate may be the limits' own doing, and so proves nothing. */
    void endPeriod(ClusterLoad load, boolean isShedding, boolean isFlooded) {
        double best = load.throughput().in(Admission.PERIOD_NANOS);
        double rate = isFlooded ? OF_FLOOD * best : Math.min(load.throughput().lately(), best);
        lately += (load.throughput().lately() - lately) / LATELY_PERIODS;
        boolean isLate = load.lateShare() > MOST_LATE;
        if (rate > perPeriod || !(isShedding || load.hasQueue() || isLate)) {
            perPeriod += (rate - perPeriod) / PERIODS;
        }
        if (!isShedding && !load.hasOverdue()) {
            usualLateShare += (Math.min(load.lateShare(), MOST_LATE) - usualLateShare) / USUAL_PERIODS;
        }
        double mostLate = isFlooded && isNearlyMet() ? usualLateShare + MORE_LATE_IN_FLOOD : MOST_LATE;
        // By their number, since the few answers of a stall are all late.
        boolean hasFailed = isShedding && load.latePerPeriod() > mostLate * Math.max(lately, trust * perPeriod);
        trust = Math.clamp(trust + (hasFailed ? -TRUST_STEP : TRUST_STEP), 0, 1);
    }
}
