package ringwatch.check.mule;

import ringwatch.graph.reference.FlagState;

/** Weighs what a filter holds that no longer matters, and what that has cost, in about the unit of one read. */
final class Waste {
    /** What is stored of it. */
    record Mark(long weight, long settledWeight, long staleThrough, long forgottenThrough) {
        static final Mark NONE = new Mark(0, 0, 0, 0);
    }

    /** Exempt accounts and identifiers are the busy ones, so one that a filter cannot leave out misleads many checks. */
    private static final int EXEMPTION_WEIGHT = 100;

    private long weight;
    private long forgottenThrough;
    private long settledWeight;
    private long misled;
    private long staleThrough;

    Waste(Mark mark) {
        weight = mark.weight;
        settledWeight = mark.settledWeight;
        staleThrough = mark.staleThrough;
        forgottenThrough = mark.forgottenThrough;
    }

    Mark mark() {
        return new Mark(weight, settledWeight, staleThrough, forgottenThrough);
    }

    /** Transfers through this position are no steps any more. */
    long forgottenThrough() {
        return forgottenThrough;
    }

    void onForgot(long through, long entries) {
        forgottenThrough = through;
        weight += entries;
    }

    long weight() {
        return weight + misled;
    }

    /** A filter with this floor would hold none of it. */
    long staleThrough() {
        return staleThrough;
    }

    /** All that has been added so far was stale by this position. */
    void settle(long through) {
        if (weight > settledWeight) {
            settledWeight = weight;
            staleThrough = through;
        }
    }

    void addStale(long entries) {
        weight += entries;
    }

    void onExemption(FlagState exempt, long floor) {
        if (exempt.set() && exempt.since() > floor) {
            weight += EXEMPTION_WEIGHT;
        }
    }

    /** While nothing is stale, a new filter would mislead just as much. */
    void onMisled(int questions) {
        if (weight > 0) {
            misled += questions;
        }
    }
}
