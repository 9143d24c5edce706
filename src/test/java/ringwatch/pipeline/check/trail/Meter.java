package ringwatch.pipeline.check.trail;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.store.Edges;

/** One thread's way to the shards, as if they lay on the ten nodes of a zone. It counts what passes. */
final class Meter implements Reads {
    static final int NODES = 10;
    static final int GROUPS = Integer.getInteger("groups", NODES);

    /** What one piece of work took. A message is all that one round asks of one node. */
    static final class Cost {
        final int[] probesByNode = new int[NODES];
        final int[] edgesByNode = new int[NODES];
        int questions;
        int messages;
        int rounds;
        int transfersRead;
        long wireBytes;
        long allocatedBytes;
        long cpuNanos;
        boolean found;
    }

    private final OneProcessReads reads;
    private Cost cost = new Cost();
    private int nodesAsked;
    private String payeeCountry;

    Meter(OneProcessReads.Node node) {
        reads = new OneProcessReads(List.of(node), new SplittableRandom(1));
    }

    /** Stands in for the account's row, which the graph lacks. */
    void setPayeeCountry(String country) {
        payeeCountry = country;
    }

    @Override
    @SuppressWarnings("unchecked") // One description takes the place of another.
    public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        int node = shard % NODES;
        cost.questions++;
        nodesAsked |= 1 << node;
        var asked = question instanceof Listing.Onward(var listing, var _) ? listing : question;
        cost.probesByNode[node] += asked instanceof Listing listing ? listing.size() : 0;
        cost.transfersRead += asked instanceof ShardQuestions.TransferAt ? 1 : 0;
        reads.ask(shard, question, answer -> {
            if (answer instanceof Listed listed) {
                listed.forEach((_, slice) -> cost.edgesByNode[node] += slice.edges().length / Edges.Slice.STRIDE);
            }
            then.accept(
                    answer instanceof ShardQuestions.Description
                            ? (A) new ShardQuestions.Description(false, payeeCountry)
                            : answer);
        });
    }

    @Override
    public <A> void askGroups(int[] shards, Function<int[], Question<A>> question, BiConsumer<int[], A> then) {
        var groups = new int[shards.length];
        Arrays.setAll(groups, item -> shards[item] % GROUPS);
        Reads.super.askGroups(groups, question, then);
    }

    @Override
    public void slowly(Consumer<Reads> rest) {
        reads.slowly(_ -> rest.accept(this));
    }

    /** Runs work to its end. */
    Cost measure(Consumer<Cost> start) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        cost = new Cost();
        cost.wireBytes = -reads.bytes();
        cost.allocatedBytes = -threads.getCurrentThreadAllocatedBytes();
        long began = threads.getCurrentThreadCpuTime();
        start.accept(cost);
        do {
            cost.rounds += Math.min(1, Integer.bitCount(nodesAsked));
            cost.messages += Integer.bitCount(nodesAsked);
            nodesAsked = 0;
        } while (reads.runRound());
        cost.cpuNanos = threads.getCurrentThreadCpuTime() - began;
        cost.wireBytes += reads.bytes();
        cost.allocatedBytes += threads.getCurrentThreadAllocatedBytes();
        return cost;
    }
}
