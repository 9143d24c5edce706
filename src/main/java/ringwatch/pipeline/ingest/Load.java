package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.wire.WireId;

/**
 * What a node tells all nodes, itself too, once a period while transfers flow. The counts are since its last, so a lost
 * one only makes the rates a little low.
 *
 * @param inTime how many of the transfers that it took were decided without a timeout
 * @param requests how many requests it let in
 */
@WireId(300)
record Load(QueueDelay.Waits waits, int inTime, int requests, List<Demand> demands) {
    /** How many transfers one sender offered to that node, and how many of them were let in. */
    record Demand(String sender, int offered, int admitted) {}
}
