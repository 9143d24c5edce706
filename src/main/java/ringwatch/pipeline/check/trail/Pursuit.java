package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    /** The graph of the last start. Unlike one that looks ahead, it holds no trails. */
    private @Nullable Graph searched;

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

    /** It searches the given graph, whose accounts are keys, unless those collide. */
    void startIn(Graph keyed) {
        var transfer = subject.transfer();
        boolean endsCollide = keys.key(transfer.payer()) == keys.key(transfer.payee());
        if (endsCollide) {
            startByName();
        } else {
            start(keyed);
        }
    }

    private void startByName() {
        reader.whenAnnounced(() -> {
            reader.leaveBase();
            start(new NamedGraph(keys, reader));
        });
    }

    private void start(Graph graph) {
        workBefore = reader.work();
        searched = graph;
        var search = searchIn.apply(graph);
        advance(search, reader.isSaved() ? graph : graph.lookingAhead(search));
    }

    private void startAfresh() {
        start(Objects.requireNonNull(searched));
    }

    private void advance(Search search, Graph graph) {
        boolean isHard = claim != null && claim.isHard();
        var probes = search.nextRound(isHard ? HardSearches.STEP_WORK : Probe.MAX_ROUND_WORK, graph::isCached);
        if (probes.isEmpty()) {
            end(search, graph);
        } else {
            askIfItMay(probes, search, graph);
        }
    }

    private void askIfItMay(List<Probe> probes, Search search, Graph graph) {
        long likelyWork = 0;
        for (var probe : probes) {
            likelyWork += probe.likelyWork();
        }
        if (!reader.isAnnounced() && needsNotice(reader.work() - workBefore + likelyWork)) {
            reader.whenAnnounced(() -> askIfItMay(probes, search, graph));
        } else if (!mayGoOn(likelyWork, search)) {
            return;
        } else if (reader.work() + likelyWork > SMALL_WORK && reader.isInTheWay()) {
            reader.slowly(() -> ask(probes, search, graph));
        } else {
            ask(probes, search, graph);
        }
    }

    private void ask(List<Probe> probes, Search search, Graph graph) {
        graph.list(probes, slices -> {
            if (mayGoOn(0, search)) {
                inTurn(() -> {
                    search.absorb(probes, slices);
                    advance(search, graph);
                });
            }
        });
    }

    /** A transfer that may yet be void gets only the work that no sender is charged for, and less if a proof may end it. */
    private boolean needsNotice(long work) {
        return work > hard.limits.freeWork() || (work > SMALL_WORK && kind == Reason.RING && hard.rulesOut(subject));
    }

    /** If not, the search is dropped with all that it holds. It then starts afresh later, or ends by a proof. */
    private boolean mayGoOn(long likelyWork, Search search) {
        long work = reader.work() - workBefore + likelyWork;
        if (!reader.isAnnounced()) {
            return true;
        } else if (claim == null && work > SMALL_WORK && kind == Reason.RING && hard.rulesOut(judged())) {
            done.accept(Optional.empty());
            return false;
        } else if (claim == null && work > hard.limits.freeWork()) {
            var ends = kind == Reason.RING ? Ends.of(keys, judged()) : null;
            claim = hard.open(subject.sender(), reader, ends, this::startAfresh, () -> done.accept(Optional.empty()));
        }
        return claim == null || hard.mayGoOn(claim, work, search::workLeft);
    }

    /** After a head start, {@code subject} has the base's position. */
    private Subject judged() {
        return new Subject(reader.judged(), subject.transfer(), subject.policy());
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
        search.witness().ifPresentOrElse(found -> confirmUnlessVoid(found, graph), () -> endWithNothing(search));
    }

    /** Without the proof the check fails, so its transfer times out and the check stays owed. */
    private void endWithNothing(Search search) {
        Invariant.checkWork(search.isExhausted(), "a search that finds nothing has no open trail", reader.judged());
        done.accept(Optional.empty());
    }

    /** Void legs cannot hide anything, so they matter only when they are part of what was found. */
    private void confirmUnlessVoid(List<Leg> found, Graph graph) {
        if (found.stream().noneMatch(leg -> reader.isRecent(leg.ref()))) {
            confirm(found, graph);
            return;
        }
        reader.whenAnnounced(() -> {
            boolean isVoid = found.stream().anyMatch(leg -> reader.isVoid(leg.ref()));
            reader.leaveBase();
            if (isVoid) {
                startAfresh();
            } else {
                confirm(found, graph);
            }
        });
    }

    private void confirm(List<Leg> found, Graph graph) {
        if (!(graph instanceof NamedGraph)) {
            reader.onFound(found, subject.transfer().timeMicros());
        }
        reader.transfers(found.stream().mapToLong(Leg::ref).toArray(), others -> {
            var legs = new ArrayList<>(others);
            legs.add(subject.transfer());
            var witness = new Witness(legs, reader.judged());
            if (kind == Reason.RING ? witness.isRing() : witness.isPath()) {
                done.accept(Optional.of(witness));
            } else {
                Invariant.checkWork(!(graph instanceof NamedGraph), "legs found by name meet", reader.judged());
                startByName();
            }
        });
    }
}
