package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Legs;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.pipeline.check.trail.Trail.Stage;
import ringwatch.store.Edge;
import ringwatch.store.Edges;

/**
 * Walks both ways from the judged transfer, through accounts that are {@link Calm} between their two legs, until two trails make a
 * strong ring.
 *
 * <p>Why it is exact: cut a strong ring at its one account that is not calm. Both halves are such walks, and they end there near enough
 * in time, so that account need never be passed. If all are calm, both halves reach any one of its legs. A trail is dropped
 * only when another with the same last leg can finish any ring that it could. And there is no strong ring once either half has ended
 * without coming to the transfer's other account, or to one that is not calm and has a fitting leg near enough.
 */
final class QuietWalk {
    /** Trying so many pairs of trails takes about as long as a move. */
    private static final int PAIRS_IN_A_MOVE = 32;

    private final QuietReader reader;
    private final Calm calm;
    private final Subject subject;
    private final Scope scope;
    private final NearestLegs nearest;
    private final Agenda agenda;
    private final long maxTrails;
    private final boolean readsEachLeg;
    private final Strangers strangers;
    private final Consumer<Join> onJoin;
    private final Half ahead;
    private final Half behind;
    private boolean hasEnded;

    // Only when the trails outgrow their room. Backward ones then come in lots, and the forward ones are walked again
    // for each lot.
    private final List<Trail> nextLot = new ArrayList<>();
    private boolean hasDroppedAhead;
    private boolean mayHaveMissed;

    /** The trails of one heading. */
    private static final class Half {
        final TrailsByLeg byLeg;
        final Long2ObjectOpenHashMap<Trail> newestAt = new Long2ObjectOpenHashMap<>(2);

        /** The trails that were planned, and have not been followed to their longer ones in the usual way. */
        int unfinished;

        /** One of its trails may be half of a strong ring. */
        boolean mayMeet;

        Half(Strangers strangers) {
            byLeg = new TrailsByLeg(new Dominance(Side.INNER_ACCOUNTS, true), strangers);
        }

        void clear() {
            byLeg.clear();
            newestAt.clear();
        }
    }

    /** Unless it {@code readsEachLeg}, the join may have undone legs. It stops at the first. */
    QuietWalk(
            QuietReader reader,
            Calm calm,
            Subject subject,
            Scope scope,
            NearestLegs nearest,
            Agenda agenda,
            long maxTrails,
            boolean readsEachLeg,
            Strangers strangers,
            Consumer<Join> onJoin) {
        this.reader = reader;
        this.calm = calm;
        this.subject = subject;
        this.scope = scope;
        this.nearest = nearest;
        this.agenda = agenda;
        this.maxTrails = maxTrails / 2;
        this.readsEachLeg = readsEachLeg;
        this.strangers = strangers;
        this.onJoin = onJoin;
        this.ahead = new Half(strangers);
        this.behind = new Half(strangers);
    }

    void begin() {
        plan(Trail.root(Heading.FORWARD, scope));
        plan(Trail.root(Heading.BACKWARD, scope));
        agenda.defer(this::onLotDone);
    }

    private void plan(Trail trail) {
        halfOf(trail).unfinished++;
        strangers.whenKnown(trail.account, agenda, () -> {
            if (hasEnded) {
                return;
            } else if (trail.heading == Heading.BACKWARD && behind.byLeg.exceeds(maxTrails)) {
                nextLot.add(trail);
            } else if (readsEachLeg && trail.legs > 0) {
                goOnUnlessUndone(trail);
            } else if (arrive(trail)) {
                extend(trail, longer -> finish(trail, longer));
            } else {
                finish(trail, List.of());
            }
        });
    }

    private void finish(Trail trail, List<Trail> longer) {
        longer.forEach(this::plan);
        var half = halfOf(trail);
        hasEnded |= --half.unfinished == 0 && !half.mayMeet;
    }

    private Half halfOf(Trail trail) {
        return trail.heading == Heading.FORWARD ? ahead : behind;
    }

    private void onLotDone() {
        if (hasEnded || (!mayHaveMissed && nextLot.isEmpty())) {
            return;
        } else if (mayHaveMissed) {
            ahead.clear();
            hasDroppedAhead = false;
            mayHaveMissed = false;
            plan(Trail.root(Heading.FORWARD, scope));
        } else {
            behind.clear();
            nextLot.forEach(this::plan);
            nextLot.clear();
        }
        agenda.defer(this::onLotDone);
    }

    /** Both questions go in one round. */
    private void goOnUnlessUndone(Trail trail) {
        var longer = new ArrayList<Trail>();
        var undone = new ArrayList<Boolean>(1);
        var onAnswer = Agenda.afterAll(
                2,
                () -> agenda.add(() -> {
                    if (!hasEnded && !undone.getFirst() && arrive(trail)) {
                        longer.forEach(this::plan);
                    }
                }));
        extend(trail, found -> {
            longer.addAll(found);
            onAnswer.run();
        });
        new Legs(agenda, reader.keys(), subject).read(trail.ref, leg -> {
            undone.add(leg.isUndone());
            onAnswer.run();
        });
    }

    /** Files a trail and tries it against the other heading's. Returns whether it is to be extended. */
    private boolean arrive(Trail trail) {
        boolean isForward = trail.heading == Heading.FORWARD;
        if (isForward && ahead.byLeg.exceeds(maxTrails)) {
            ahead.clear();
            hasDroppedAhead = true;
        }
        var own = halfOf(trail);
        if (!own.byLeg.admit(trail)) {
            return false;
        }
        trail.sameAccount = own.newestAt.put(trail.account, trail);
        mayHaveMissed |= !isForward && hasDroppedAhead;
        var opposite = isForward ? behind : ahead;
        var join = joinAtLeg(trail, opposite).or(() -> joinAtAccount(trail, opposite));
        join.ifPresent(this::endWith);
        return join.isEmpty();
    }

    /** The agenda may still hold moves of this walk while the next one runs. */
    private void endWith(Join join) {
        hasEnded = true;
        ahead.clear();
        behind.clear();
        onJoin.accept(join);
    }

    /** Two trails with one last leg have between them found both its accounts quiet. */
    private Optional<Join> joinAtLeg(Trail trail, Half opposite) {
        var join = Optional.<Join>empty();
        for (var other : trail.legs == 0 ? List.<Trail>of() : opposite.byLeg.endingIn(trail.ref)) {
            join = join.or(() -> joinOf(trail.shorter(), other));
        }
        return join;
    }

    private Optional<Join> joinAtAccount(Trail trail, Half opposite) {
        var join = Optional.<Join>empty();
        int pairs = 0;
        for (var other = opposite.newestAt.get(trail.account);
                other != null && join.isEmpty();
                other = other.sameAccount) {
            // The two trail times have opposite signs.
            join = Math.abs(trail.time + other.time) <= calm.longestRestMicros() ? joinOf(trail, other) : join;
            pairs++;
        }
        agenda.charge(pairs / PAIRS_IN_A_MOVE);
        return join;
    }

    private Optional<Join> joinOf(Trail trail, Trail other) {
        return Join.of(trail, other, scope).filter(strangers::areIn);
    }

    private void extend(Trail trail, Consumer<List<Trail>> then) {
        boolean isAtGoal = trail.account == scope.goal(trail.heading);
        if (trail.legs > Side.INNER_ACCOUNTS || isAtGoal) {
            halfOf(trail).mayMeet |= isAtGoal;
            then.accept(List.of());
            return;
        }
        var pastSeam = trail.stage == Stage.NEAR ? trail.acrossSeam(scope) : trail;
        aimAtJudged(pastSeam);
        var bands = new ArrayList<Edges.Band>(2);
        for (var way : trail.stage == Stage.NEAR ? List.of(trail, pastSeam) : List.of(trail)) {
            if (way.isOpen() && way.minAmount <= way.maxAmount) {
                bands.add(way.band(trail.account));
            }
        }
        if (bands.isEmpty()) {
            then.accept(List.of());
            return;
        }
        ask(questionFor(trail, bands), Set.of(), found -> {
            halfOf(trail).mayMeet |= found.mayBeBusyLink();
            then.accept(longerTrails(trail, pastSeam, found.edges()));
        });
    }

    /** Asks again once it has read the transfers of edges that may be twins. */
    private void ask(QuietLegs question, Set<Long> read, Consumer<QuietLegs.Found> then) {
        reader.ask(agenda, question, found -> {
            if (read.containsAll(found.doubtful())) {
                then.accept(found);
                return;
            }
            var refs = new TreeSet<>(read);
            refs.addAll(found.doubtful());
            Twins.among(agenda, subject, refs, twins -> {
                if (twins.pairs().size() == question.twins().size()) {
                    then.accept(found);
                } else {
                    ask(question.with(twins), refs, then);
                }
            });
        });
    }

    private QuietLegs questionFor(Trail trail, List<Edges.Band> bands) {
        return new QuietLegs(
                trail.amount,
                trail.heading.time(trail.time),
                bands,
                calm.limit(subject.policy().rules()),
                scope.forgottenThrough(),
                scope.position(),
                calm,
                List.of());
    }

    /** Past the seam, the judged transfer must follow on from the next leg by way of the legs that are left. */
    private void aimAtJudged(Trail trail) {
        var back = trail.heading.opposite();
        long least = scope.amount();
        long most = scope.amount();
        for (int legs = trail.legs + 1; legs < Rules.MAX_LEGS; legs++) {
            least = back.least(least);
            most = back.most(most);
        }
        trail.minAmount = Math.max(trail.minAmount, least);
        trail.maxAmount = Math.min(trail.maxAmount, most);
        trail.until = Math.min(trail.until, trail.heading.time(scope.time()) - 1);
        trail.until = Math.min(trail.until, nearest.lastPastSeam(trail.heading));
    }

    private List<Trail> longerTrails(Trail trail, Trail pastSeam, List<Edge> edges) {
        var longer = new ArrayList<Trail>(edges.size());
        for (var edge : edges) {
            if (trail.mayEnter(edge.other(), scope)) {
                var way = trail.heading.time(edge.timeMicros()) > trail.time ? trail : pastSeam;
                longer.add(way.then(edge.other(), edge.amountMinor(), edge.timeMicros(), edge.ref(), scope));
            }
        }
        return longer;
    }
}
