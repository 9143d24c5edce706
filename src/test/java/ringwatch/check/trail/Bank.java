package ringwatch.check.trail;

import java.util.List;
import java.util.Optional;
import ringwatch.check.Check;
import ringwatch.check.OneProcessGraph;
import ringwatch.graph.MemoryDisk;
import ringwatch.graph.MemoryFacts;
import ringwatch.graph.runs.RunEdgeStore;
import ringwatch.model.Event;
import ringwatch.model.Evidence;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Rules;
import ringwatch.model.Saved;
import ringwatch.model.Subject;
import ringwatch.model.Transfer;

/** Transfers in the words of a test, and both checks on them. */
final class Bank {
    static final String RISKY = "KP";

    final OneProcessGraph graph;
    final CountedEdges edges;
    final RingCheck rings;
    private final Check flows;
    private long transfers;

    Bank() {
        this(new Keys(1, 8), Integer.MAX_VALUE, 1, Pursuit.MAX_TRAILS, DeadEnds.Limits.DEFAULT);
    }

    Bank(Keys keys, int mostEdges, int exaggeration, long maxTrails, DeadEnds.Limits limits) {
        graph = new OneProcessGraph(keys, RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]), new MemoryFacts(), 1);
        edges = new CountedEdges(graph.edges(), mostEdges, exaggeration);
        rings = graph.start(new RingCheck(keys, edges, graph.facts(), maxTrails, limits));
        // The ring check's node answers all that the flow check asks.
        flows = new FlowCheck(keys, edges, graph.facts(), maxTrails);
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

    Subject pay(String payer, String payee, long amount, long time, String payeeCountry) {
        var transfer = new Transfer(
                Name.of("T" + ++transfers), Name.of(payer), Name.of(payee), amount, time, false, payeeCountry);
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
}
