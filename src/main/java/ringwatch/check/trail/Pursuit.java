package ringwatch.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import ringwatch.model.Invariant;
import ringwatch.model.Keys;
import ringwatch.model.Subject;

/** Runs a search round by round and confirms what it finds. If colliding keys misled it, it searches again by name. */
record Pursuit(
        Keys keys,
        Subject subject,
        Reader reader,
        Function<Graph, Search> searchIn,
        Predicate<Witness> confirms,
        Consumer<Optional<Witness>> done) {

    /** How many trails one search may remember: about 60 MB of them, and up to twice that once it has reached the limit. */
    static final long MAX_TRAILS = 500_000;

    void start(boolean skipExempt) {
        var transfer = subject.transfer();
        boolean endsCollide = keys.key(transfer.payer()) == keys.key(transfer.payee());
        start(endsCollide ? new NamedGraph(keys, reader) : new KeyedGraph(keys, reader, skipExempt));
    }

    private void start(Graph graph) {
        advance(searchIn.apply(graph), graph);
    }

    private void advance(Search search, Graph graph) {
        var probes = search.nextRound();
        if (probes.isEmpty()) {
            reader.onSearchEnded();
            search.witness().ifPresentOrElse(found -> confirm(found, graph), () -> done.accept(Optional.empty()));
            return;
        }
        long work = 0;
        for (var probe : probes) {
            work += probe.likelyWork();
        }
        reader.inTurn(
                work,
                () -> graph.list(probes, slices -> {
                    search.absorb(probes, slices);
                    advance(search, graph);
                }),
                () -> start(graph));
    }

    private void confirm(List<Leg> found, Graph graph) {
        reader.transfers(found.stream().mapToLong(Leg::ref).toArray(), others -> {
            var legs = new ArrayList<>(others);
            legs.add(subject.transfer());
            var witness = new Witness(legs, subject.position());
            if (confirms.test(witness)) {
                done.accept(Optional.of(witness));
            } else {
                Invariant.checkWork(graph instanceof KeyedGraph, "legs found by name meet", subject.position());
                start(new NamedGraph(keys, reader));
            }
        });
    }
}
