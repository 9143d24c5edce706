package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.pipeline.check.Timeline;

/**
 * Estimates how long a transfer that this node took now would wait in queues: at this node, at the leader, and at the
 * copies of the worst shard. Time on the network, on disks and at work does not count. Owned by the front loop.
 */
public final class QueueDelay {
    /**
     * A transfer waits for the writer once, but for the loops at every step, and the hardest checks take many. How many depends
     * on the data. So the queues count for what slow answers take beyond an allowance, but for no more than so many visits. With
     * no queue that is nothing, however slow the answers are.
     */
    private static final int MOST_VISITS = 4;

    /** With this allowance, short queues add up to a long one only when slow answers miss the deadline. */
    private static final long ALLOWANCE_NANOS = Timeline.BUDGET_NANOS - StandingQueue.LONG_NANOS;

    /** Once transfers are refused anyway, fast machines keep further from the deadline: they allow this beyond fast answers,
     * and the loops may count twice as often.
     */
    private static final long SPREAD_NANOS = Nanos.millis(30);

    /** A node that has been silent for this long is not being asked, so its queues do not matter. */
    private static final long STALE_NANOS = Nanos.millis(200);

    private static final long RISE_NANOS = Nanos.millis(4);

    /** The age of the oldest work in each of one node's queues. */
    record Waits(long frontNanos, long checkNanos, long writerNanos) {
        static final Waits NONE = new Waits(0, 0, 0);

        long longestNanos() {
            return Math.max(frontNanos, Math.max(checkNanos, writerNanos));
        }

        /** A loop's delay jumps from task to task, so it is smoothed. */
        private Waits towards(Waits next) {
            return new Waits((frontNanos + next.frontNanos) / 2, (checkNanos + next.checkNanos) / 2, next.writerNanos);
        }
    }

    private record Heard(Waits waits, long atNanos) {}

    private final int self;
    private final Loop front;
    private final List<Loop> checkLoops;
    private final LongSupplier writerLagNanos;
    private final Ledger ledger;
    private final Leadership leadership;
    private final Map<Integer, Heard> peers = new HashMap<>();
    private List<List<Integer>> groups = List.of();
    private long groupsVersion = -1;
    private Waits own = Waits.NONE;
    private boolean isRising;
    private volatile long totalNanos;
    private long longestNanos;

    public QueueDelay(
            int self,
            Loop front,
            List<Loop> checkLoops,
            LongSupplier writerLagNanos,
            Ledger ledger,
            Leadership leadership) {
        this.self = self;
        this.front = front;
        this.checkLoops = checkLoops;
        this.writerLagNanos = writerLagNanos;
        this.ledger = ledger;
        this.leadership = leadership;
    }

    Waits own() {
        return own;
    }

    /** Over all the queues on a transfer's way. */
    long totalNanos() {
        return totalNanos;
    }

    /** In the longest of them. */
    long longestNanos() {
        return longestNanos;
    }

    /** Whether one of this node's queues is growing fast, and is on its way to being long. */
    boolean isRising() {
        return isRising;
    }

    void hear(int node, Waits waits) {
        peers.put(node, new Heard(waits, front.nowNanos()));
    }

    void measure(long nowNanos, AnswerTimes answers, boolean isOverloaded) {
        long before = own.longestNanos();
        long ownCheckNanos =
                checkLoops.stream().mapToLong(Loop::queueDelayNanos).sum() / checkLoops.size();
        own = own.towards(new Waits(front.queueDelayNanos(), ownCheckNanos, writerLagNanos.getAsLong()));
        isRising = own.longestNanos() - before > RISE_NANOS && before < 2 * StandingQueue.LONG_NANOS;
        hear(self, own);
        peers.values().removeIf(heard -> nowNanos - heard.atNanos > STALE_NANOS);
        var leader = peers.get(leadership.current().node());
        long frontNanos = Math.max(own.frontNanos, leader == null ? 0 : leader.waits.frontNanos);
        long checkNanos = 0; // This node hands checks on when it has a queue, so it counts only as one copy.
        long writerNanos = 0;
        for (var copies : groups()) {
            long[] checks = waits(copies, Waits::checkNanos);
            if (checks.length > 0) {
                // Questions are spread over the copies and leave a slow one, while a notice waits only for the fastest.
                checkNanos = Math.max(checkNanos, checks[(checks.length - 1) / 2]);
                writerNanos = Math.max(writerNanos, waits(copies, Waits::writerNanos)[0]);
            }
        }
        long loopsNanos = frontNanos + checkNanos;
        long leastNanos = writerNanos + loopsNanos;
        long allowanceNanos = isOverloaded
                ? Math.clamp(answers.fastNanos() - leastNanos + SPREAD_NANOS, SPREAD_NANOS, ALLOWANCE_NANOS)
                : ALLOWANCE_NANOS;
        // One starved machine is no reason to begin refusing, so until then the front loops count only once.
        long mostNanos =
                2 * writerNanos + (isOverloaded ? 2 * MOST_VISITS * loopsNanos : frontNanos + MOST_VISITS * checkNanos);
        totalNanos = Math.clamp(answers.slowNanos() - allowanceNanos, leastNanos, mostNanos);
        longestNanos = new Waits(frontNanos, checkNanos, writerNanos).longestNanos();
    }

    /** The sets of nodes that hold a shard. While no other node reports, this node's own writer says nothing of them. */
    private List<List<Integer>> groups() {
        var placement = ledger.placement();
        if (placement.version() != groupsVersion) {
            groupsVersion = placement.version();
            groups = placement.copies().stream()
                    .map(copies -> copies.stream().sorted().toList())
                    .distinct()
                    .toList();
        }
        return peers.size() > 1 ? groups : List.of();
    }

    /** Of those that report, shortest first. */
    private long[] waits(List<Integer> nodes, ToLongFunction<Waits> queue) {
        var waits = new long[nodes.size()];
        int count = 0;
        for (int node : nodes) {
            var heard = peers.get(node);
            if (heard != null) {
                waits[count++] = queue.applyAsLong(heard.waits);
            }
        }
        Arrays.sort(waits, 0, count);
        return Arrays.copyOf(waits, count);
    }
}
