package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;

/**
 * Runs a search round by round and confirms what it finds. If colliding keys misled it, it searches again by name. Once it
 * has done some work, {@link HardSearches} says when it may go on. Owned by the loop that its reader is on.
 */
final class Pursuit {
    /** Most searches end sooner, and never look for a proof or change lanes. */
    private static final int SMALL_WORK = 256;

    private final Keys keys;
    private final Subject subject;
    private final Reason kind;
    private final Reader reader;
    private final HardSearches hard;
    private final Function<Graph, Search> searchIn;
    private final Consumer<Optional<Witness>> done;
    private @Nullable HardSearch claim;
    private long workBefore;

    Pursuit(
            Keys keys,
            Subject subject,
            Reason kind,
            Reader reader,
            HardSearches hard,
            Function<Graph, Search> searchIn,
            Consumer<Optional<Witness>> done) {
        this.keys = keys;
        this.subject = subject;
        this.kind = kind;
        this.reader = reader;
        this.hard = hard;
        this.searchIn = searchIn;
        this.done = done;
    }

    void start(boolean skipExempt) {
        var transfer = subject.transfer();
        boolean endsCollide = keys.key(transfer.payer()) == keys.key(transfer.payee());
        start(endsCollide ? new NamedGraph(keys, reader) : new KeyedGraph(keys, reader, skipExempt));
    }

    private void start(Graph graph) {
        workBefore = reader.work();
        advance(searchIn.apply(graph), graph);
    }

    private void advance(Search search, Graph graph) {
        boolean isHard = claim != null && claim.isHard();
        var probes = search.nextRound(isHard ? HardSearches.STEP_WORK : Probe.MAX_ROUND_WORK);
        if (probes.isEmpty()) {
            end(search, graph);
            return;
        }
        long likelyWork = 0;
        for (var probe : probes) {
            likelyWork += probe.likelyWork();
        }
        if (!mayGoOn(likelyWork, graph)) {
            return;
        } else if (reader.work() + likelyWork > SMALL_WORK && reader.isInTheWay()) {
            reader.slowly(() -> ask(probes, search, graph));
        } else {
            ask(probes, search, graph);
        }
    }

    private void ask(List<Probe> probes, Search search, Graph graph) {
        graph.list(probes, slices -> {
            if (mayGoOn(0, graph)) {
                inTurn(() -> {
                    search.absorb(probes, slices);
                    advance(search, graph);
                });
            }
        });
    }

    /** If not, the search is dropped with all that it holds. It then starts afresh later, or ends by a proof. */
    private boolean mayGoOn(long likelyWork, Graph graph) {
        long work = reader.work() - workBefore + likelyWork;
        if (claim == null && work > SMALL_WORK && kind == Reason.RING && hard.rulesOut(subject)) {
            done.accept(Optional.empty());
            return false;
        } else if (claim == null && work > hard.limits.freeWork()) {
            var ends = kind == Reason.RING ? Ends.of(keys, subject) : null;
            claim = hard.open(subject.sender(), reader, ends, () -> start(graph), () -> done.accept(Optional.empty()));
        }
        return claim == null || hard.mayGoOn(claim, work);
    }

    private void inTurn(Runnable step) {
        if (claim != null && claim.isHard()) {
            hard.inTurn(claim, step);
        } else {
            step.run();
        }
    }

    private void end(Search search, Graph graph) {
        if (claim != null) {
            hard.close(claim);
            claim = null;
        }
        search.witness().ifPresentOrElse(found -> confirm(found, graph), () -> done.accept(Optional.empty()));
    }

    private void confirm(List<Leg> found, Graph graph) {
        reader.transfers(found.stream().mapToLong(Leg::ref).toArray(), others -> {
            var legs = new ArrayList<>(others);
            legs.add(subject.transfer());
            var witness = new Witness(legs, subject.position());
            if (kind == Reason.RING ? witness.isRing() : witness.isPath()) {
                done.accept(Optional.of(witness));
            } else {
                Invariant.checkWork(graph instanceof KeyedGraph, "legs found by name meet", subject.position());
                start(new NamedGraph(keys, reader));
            }
        });
    }
}
