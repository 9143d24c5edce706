package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.check.RoundLoop;
import ringwatch.pipeline.check.lists.CachingNode;
import ringwatch.store.Memory;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFacts;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.reference.ReferenceData;

/** Transfers in the words of a test, and both checks on them. */
final class Bank {
    static final String RISKY = "KP";
    static final HardSearches.Limits LIMITS = HardSearches.Limits.forHeap(4L << 30);

    /** No search is hard, so the exact one runs alone, and once. */
    static HardSearches.Limits unhindered(long maxTrails) {
        return new HardSearches.Limits(Long.MAX_VALUE, 0, List.of(), maxTrails);
    }

    static HardSearches.Limits allHard(long maxTrails) {
        var levels = List.of(new HardSearches.Level(64, 2), new HardSearches.Level(Long.MAX_VALUE, 2));
        return new HardSearches.Limits(16, 0, levels, maxTrails);
    }

    static HardSearches neverHard(Keys keys) {
        var idle = new RoundLoop(new OneProcessReads(List.of(), new SplittableRandom(1)));
        return new HardSearches(keys, idle, unhindered(LIMITS.maxTrails()), new HeapAccount(0));
    }

    final HeapAccount heap = new HeapAccount(HeapBudget.accountBytes(4L << 30));
    final OneProcessGraph graph;
    final CountedEdges edges;
    final HardSearches hard;
    final CachingNode lists;
    final RingCheck rings;
    final Check flows;
    private long transfers;
    private String idSpace = "";

    Bank() {
        this(new Keys(1, 8), Integer.MAX_VALUE, 1, LIMITS, DeadEnds.Limits.DEFAULT);
    }

    Bank(Keys keys, int mostEdges, int exaggeration, HardSearches.Limits hardLimits, DeadEnds.Limits limits) {
        graph = new OneProcessGraph(keys, RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]), new MemoryFacts(), 1);
        edges = new CountedEdges(graph.edges(), mostEdges, exaggeration);
        hard = new HardSearches(keys, new RoundLoop(graph.reads()), hardLimits, heap);
        lists = new CachingNode(keys, CachingNode.TINY, Memory.HEAP);
        rings = graph.start(new RingCheck(keys, edges, graph.facts(), hard, lists.cache, this::isExempt, limits));
        lists.fillFrom(graph.edges(), rings.thinner());
        graph.startWithoutShards(new ListFollower(lists));
        // The ring check's node answers all that the flow check asks.
        flows = new FlowCheck(keys, edges, graph.facts(), hard, lists.cache, _ -> true);
    }

    /** Like a node whose table of flags is still loading, it knows of only some accounts. */
    private Optional<Boolean> isExempt(long key, long position) {
        var reference = new ReferenceData(graph.keys(), graph.facts());
        return Optional.of(!reference.exemptAccounts(key, position).isEmpty()).filter(_ -> Long.bitCount(key) % 3 > 0);
    }

    /** Announces all that is saved, and lets the cache of lists get on by up to so many rounds. Until then it is empty. */
    void cacheLists(int rounds) {
        graph.checkpoint();
        lists.step(rounds);
    }

    static Event rules(long ringWindow, long flowWindow, int flowMinLegs, boolean ringSkipsExempt) {
        var values = new Rules(0, ringWindow, flowWindow, flowMinLegs, ringSkipsExempt);
        return new Event.RulesChanged(values, List.of(Rules.Field.values()));
    }

    Saved save(Event event) {
        return graph.save(event);
    }

    /** Transfers are named T1, T2 and so on. */
    Subject pay(String payer, String payee, long amount, long time) {
        return pay(payer, payee, amount, time, null);
    }

    /** Later transfers are in this bank's id space. */
    void sendAs(String sender) {
        idSpace = sender + ":";
    }

    Subject pay(String payer, String payee, long amount, long time, String payeeCountry) {
        var transfer = new Transfer(
                Name.of(idSpace + "T" + ++transfers),
                Name.of(payer),
                Name.of(payee),
                amount,
                time,
                false,
                payeeCountry);
        return graph.subjectOf(save(new Event.Live(transfer)));
    }

    Optional<Evidence> ring(Subject subject) {
        return graph.judge(rings, subject);
    }

    Optional<Evidence> flow(Subject subject) {
        return graph.judge(flows, subject);
    }

    /** The work of all checks so far, in the search's own measure. */
    long work() {
        return edges.listed + Probe.LOOKUP_WORK * edges.probes;
    }

    /** Hears the writer's news for the cache, as a node's checks do. */
    private record ListFollower(CachingNode lists) implements Check {
        @Override
        public void serve(Answers answers) {}

        @Override
        public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
            done.accept(Optional.empty());
        }

        @Override
        public void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
            lists.onAnnounced(through, events);
        }

        @Override
        public void onForgot(Cutoff cutoff, Consumer<Consumer<Reads>> background) {
            lists.cache.onForgot(cutoff.edges());
        }
    }
}
