package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.wire.WireId;

/**
 * What a node tells all nodes once a period while transfers flow. The counts are since its last, so a lost one only makes the rates a
 * little low.
 *
 * @param shed how many transfers it refused for the load
 * @param hard how many transfers have hard searches there now. Its status says whose, but only while their loop runs
 */
@WireId(300)
record Load(Answers answers, Queued queued, int shed, int hard, LatencyTarget.Levels levels, List<Demand> demands) {
    /**
     * Of the transfers that have left the flight: how many, in what time together, and how much of that went into saving them. Only those
     * that went in while they could be in time count as late, or as slow, which is nearly late or worse.
     */
    record Answers(int count, int slow, int late, long sumNanos, long savingNanos) {}

    /** How many transfers wait there now, how many of those are overdue with no stall to excuse it, and in how many requests. */
    record Queued(int all, int overdue, int overdueRequests) {}

    /**
     * One sender at that node, in transfers.
     *
     * @param offered all that it sent
     * @param distinct an estimate of the same without the resends of what was shed
     * @param given how many were let in
     * @param searched the work of its costly searches there, whichever node let them in
     */
    record Demand(String sender, int offered, int distinct, int given, int searched) {}

    boolean isIdle() {
        return demands.isEmpty() && queued.all == 0 && answers.count == 0;
    }
}
