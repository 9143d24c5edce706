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

    /** What one piece of work took. */
    static final class Cost {
        final int[] probesByNode = new int[NODES];
        final int[] edgesByNode = new int[NODES];
        int questions;
        int rounds;
        int transfersRead;
        long wireBytes;
        long allocatedBytes;
        long cpuNanos;
        boolean found;
        boolean isStrong;
        double verdictMillis;
    }

    private final OneProcessReads reads;
    private Cost cost = new Cost();
    private ModelledTime time = new ModelledTime(0);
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
        var asked = question instanceof Listing.Onward(var listing, var _) ? listing : question;
        int probes = asked instanceof Listing listing ? listing.size() : 0;
        cost.probesByNode[node] += probes;
        cost.transfersRead += asked instanceof ShardQuestions.TransferAt ? 1 : 0;
        // The dead ends have heard of every transfer here, where a real node's do so only after the notice.
        var answerable = time.now() < time.announcedAt ? (Question<A>) asked : question;
        Consumer<A> absorb = answer -> {
            int before = cost.edgesByNode[node];
            if (answer instanceof Listed listed) {
                listed.forEach((_, slice) -> cost.edgesByNode[node] += slice.edges().length / Edges.Slice.STRIDE);
            }
            time.absorb(probes, cost.edgesByNode[node] - before);
            then.accept(
                    answer instanceof ShardQuestions.Description
                            ? (A) new ShardQuestions.Description(false, payeeCountry)
                            : answer);
        };
        time.afterRoundTrip(probes, () -> {
            reads.ask(shard, answerable, absorb);
            reads.runRound();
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
        time.at(time.now(), () -> rest.accept(this));
    }

    /** Runs work to its end. */
    Cost measure(ModelledTime clock, Consumer<Cost> start) {
        time = clock;
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        cost = new Cost();
        cost.wireBytes = -reads.bytes();
        cost.allocatedBytes = -threads.getCurrentThreadAllocatedBytes();
        long began = threads.getCurrentThreadCpuTime();
        start.accept(cost);
        time.runAll();
        cost.cpuNanos = threads.getCurrentThreadCpuTime() - began;
        cost.wireBytes += reads.bytes();
        cost.allocatedBytes += threads.getCurrentThreadAllocatedBytes();
        return cost;
    }
}
