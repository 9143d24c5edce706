package ringwatch.pipeline.ingest;

/**
 * Compares this node's timeouts with the cluster's. Clients steer most transfers away from a starved node, but a flood fills its limit
 * all the same: see journal/after-a-stall-or-a-flood.md. Owned by the front loop.
 */
final class OwnTimeouts {
    /** From one period to the next, so about two seconds count. */
    private static final double KEPT = 0.975;

    /** A node may have this share more late than the cluster. */
    private static final double TOLERATED = 0.01;

    private double answers;
    private double late;
    private double lateIfLikeAll;

    void endPeriod(int ownAnswers, int ownLate, double lateShareOfAll) {
        answers = KEPT * answers + ownAnswers;
        late = KEPT * late + ownLate;
        lateIfLikeAll = KEPT * lateIfLikeAll + ownAnswers * lateShareOfAll;
    }

    /** The part of its limit with which it would time out no more than is tolerated of a whole one. */
    double partOfLimit() {
        return Math.min(1, (lateIfLikeAll + TOLERATED * answers + 1) / (late + 1));
    }
}
