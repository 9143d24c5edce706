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
    private static final int MOST_VISITS = 8;

    /** Queues are long from this delay on. */
    private static final long LONG_NANOS = Nanos.millis(40);

    /** With this allowance, the window's target keeps slow answers at 100 ms. */
    static final long ALLOWANCE_NANOS = Nanos.millis(100) - Window.TARGET_NANOS;

    /** A node that has been silent for this long is not being asked, so its queues do not matter. */
    private static final long STALE_NANOS = Nanos.millis(200);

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

    private record Heard(Waits waits, AnswerTimes.Summary answers, long atNanos) {}

    private final Loop front;
    private final LongSupplier checkDelayNanos;
    private final LongSupplier writerLagNanos;
    private final Ledger ledger;
    private final Leadership leadership;
    private final Map<Integer, Heard> peers = new HashMap<>();
    private List<List<Integer>> groups = List.of();
    private long groupsVersion = -1;
    private Waits own = Waits.NONE;
    private volatile long totalNanos;
    private long longestNanos;

    public QueueDelay(
            Loop front,
            LongSupplier checkDelayNanos,
            LongSupplier writerLagNanos,
            Ledger ledger,
            Leadership leadership) {
        this.front = front;
        this.checkDelayNanos = checkDelayNanos;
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

    boolean isLong() {
        return totalNanos >= LONG_NANOS;
    }

    /** In the longest of them. */
    long longestNanos() {
        return longestNanos;
    }

    void hear(int node, Load load) {
        peers.put(node, new Heard(load.waits(), load.answers(), front.nowNanos()));
    }

    /** On every tick. */
    void sample() {
        own = own.towards(new Waits(front.queueDelayNanos(), checkDelayNanos.getAsLong(), writerLagNanos.getAsLong()));
    }

    /** Once a period. */
    void estimate(long nowNanos) {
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
        // Queues swing, and answers show that late. So even while those are quick, a queue counts several times.
        long leastNanos = frontNanos + 2 * writerNanos + 3 * checkNanos;
        // One starved machine is no reason to refuse, so the front loops count only once.
        long mostNanos = frontNanos + 2 * writerNanos + MOST_VISITS * checkNanos;
        totalNanos = Math.clamp(slowNanos() - ALLOWANCE_NANOS, leastNanos, mostNanos);
        longestNanos = new Waits(frontNanos, checkNanos, writerNanos).longestNanos();
    }

    /** Of all nodes' answers. With a figure of its own for each node, their windows would drift apart. */
    long slowNanos() {
        return (long) perAnswer(answers -> answers.count() * answers.slowNanos());
    }

    /** The share of all nodes' answers that came late, or that the longest queue is about to make late. */
    double harm() {
        return Math.clamp((double) longestNanos / LONG_NANOS - 1, lateShare(), 1);
    }

    /** The share of all nodes' answers that came late. */
    double lateShare() {
        return perAnswer(AnswerTimes.Summary::late);
    }

    private double perAnswer(ToLongFunction<AnswerTimes.Summary> sumAtNode) {
        long sum = 0;
        long count = 0;
        for (var heard : peers.values()) {
            sum += sumAtNode.applyAsLong(heard.answers);
            count += heard.answers.count();
        }
        return (double) sum / (double) Math.max(1, count);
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
