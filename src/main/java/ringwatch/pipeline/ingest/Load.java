package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.wire.WireId;

/**
 * What a node tells all nodes once a period while transfers flow. The counts are since its last, so a lost
 * one only makes the rates a little low.
 *
 * @param inTime how many of the transfers that it took were decided without a timeout
 * @param squares the sum of the squared sizes of the requests that it was offered, which is the variance of their sum
 * @param windowRefused it is rationing, and had no room for some request
 */
@WireId(300)
record Load(
        QueueDelay.Waits waits,
        AnswerTimes.Summary answers,
        int inTime,
        long squares,
        List<Demand> demands,
        boolean windowRefused) {
    /** How many transfers one sender offered to that node, and how many of them were let in. */
    record Demand(String sender, int offered, int given) {}

    int offered() {
        return demands.stream().mapToInt(Demand::offered).sum();
    }

    int given() {
        return demands.stream().mapToInt(Demand::given).sum();
    }
}
