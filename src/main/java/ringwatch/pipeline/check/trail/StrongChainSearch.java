package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Legs;
import ringwatch.pipeline.check.grade.Period;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.store.Direction;

/**
 * Looks for a strong chain of just enough legs, since the end of a longer one is strong too. An account that is not busy has so few
 * transfers that one answer has them all. The first such chain is then traced back through any legs that are not undone.
 *
 * <p>A leg's transfer is read in the round that lists the legs before it, so each leg costs one round.
 */
final class StrongChainSearch {
    /** The first leg that is read nearly always stands. Each time that none does, so many times more are read. */
    private static final int WIDENING = 4;

    private static final int MOST_READ_AT_ONCE = 64;

    /** A trail whose legs have been read, in time order and with the judged transfer last, and some trails that extend it. */
    private record Chain(Trail trail, List<Transfer> legs, List<Trail> longer) {}

    private final Keys keys;
    private final Subject subject;
    private final Agenda agenda;
    private final long maxTrails;
    private final Scope scope;
    private final Period period;
    private final int legsWanted;
    private final TrailsByLeg seen;
    private boolean isTracing;

    StrongChainSearch(Keys keys, Subject subject, Agenda agenda, long maxTrails) {
        var rules = subject.policy().rules();
        this.keys = keys;
        this.subject = subject;
        this.agenda = agenda;
        this.maxTrails = maxTrails;
        this.scope = Scope.of(subject, rules.flowWindowMicros(), LongSets.emptySet(), keys::key);
        this.period = new Period(subject);
        this.legsWanted = rules.flowMinLegs() - 1;
        this.seen = new TrailsByLeg(new Dominance(legsWanted, false));
    }

    void begin() {
        var chain = new Chain(Trail.root(Heading.BACKWARD, scope), List.of(subject.transfer()), new ArrayList<>());
        listStrong(chain.trail, chain.longer, () -> goOn(chain));
    }

    private void goOn(Chain chain) {
        if (seen.exceeds(maxTrails)) {
            seen.clear(); // That costs time, never an answer.
        }
        if (isTracing || !seen.admit(chain.trail)) {
            return;
        } else if (chain.trail.legs == legsWanted) {
            isTracing = true;
            agenda.add(() -> trace(chain, 1));
            return;
        }
        chain.longer.forEach(trail -> agenda.add(() -> {
            if (!isTracing) {
                read(chain, trail, this::goOn, () -> {});
            }
        }));
    }

    private void trace(Chain chain, int atOnce) {
        if (chain.longer.isEmpty() && mayGrow(chain.trail)) {
            listAny(chain.trail, chain.longer, () -> agenda.add(() -> trace(chain, atOnce)));
        } else if (chain.longer.isEmpty()) {
            agenda.finish(new Witness(chain.legs, subject.position()).asFlow());
        } else {
            var tried = chain.longer.subList(0, Math.min(atOnce, chain.longer.size()));
            var standing = new ArrayList<Chain>();
            int[] unread = {tried.size()};
            tried.forEach(trail -> read(chain, trail, standing::add, () -> {
                if (--unread[0] == 0 && standing.isEmpty()) {
                    agenda.add(() -> trace(chain, Math.min(WIDENING * atOnce, MOST_READ_AT_ONCE)));
                } else if (unread[0] == 0) {
                    agenda.add(() -> trace(standing.getFirst(), 1));
                }
            }));
            tried.clear();
        }
    }

    /** Reads the last leg of a trail that extends the chain, and lists the legs before it. */
    private void read(Chain chain, Trail trail, Consumer<Chain> ifItStands, Runnable then) {
        var longer = new ArrayList<Trail>();
        var read = new ArrayList<Standing>(1);
        var onAnswer = Agenda.afterAll(2, () -> {
            var leg = read.getFirst();
            if (!leg.isUndone() && Witness.meet(leg.transfer(), chain.legs.getFirst())) {
                var legs = Stream.concat(Stream.of(leg.transfer()), chain.legs.stream());
                ifItStands.accept(new Chain(trail, legs.toList(), longer));
            }
            then.run();
        });
        if (trail.legs < legsWanted) {
            listStrong(trail, longer, onAnswer);
        } else if (mayGrow(trail)) {
            listAny(trail, longer, onAnswer);
        } else {
            onAnswer.run();
        }
        new Legs(agenda, keys, subject).read(trail.ref, leg -> {
            read.add(leg);
            onAnswer.run();
        });
    }

    private static boolean mayGrow(Trail trail) {
        return trail.legs + 1 < Rules.MAX_LEGS && trail.isOpen();
    }

    private void listStrong(Trail trail, List<Trail> longer, Runnable then) {
        var question = period.activity(trail.account, trail.amount);
        agenda.ask(
                keys.shard(trail.account),
                question,
                found -> period.weigh(agenda, question, found.edges(), load -> {
                    for (var edge : load.edges()) {
                        if (edge.direction() == Direction.IN
                                && trail.awaits(edge.amountMinor(), edge.timeMicros())
                                && period.isRecent(edge.timeMicros())
                                && !load.isBusy(trail.ref, edge.ref())
                                && trail.mayEnter(edge.other(), scope)
                                && edge.other() != scope.payee()) {
                            longer.add(
                                    trail.then(edge.other(), edge.amountMinor(), edge.timeMicros(), edge.ref(), scope));
                        }
                    }
                    then.run();
                }));
    }

    private void listAny(Trail trail, List<Trail> longer, Runnable then) {
        var probe = Probe.of(trail, MOST_READ_AT_ONCE * WIDENING);
        var band = trail.band(trail.account).without(trail.cameFrom(Ends.of(keys, subject)));
        var listing = new Listing(
                subject.position(),
                false,
                Lane.QUICK,
                List.of(new Wanted(band.above(subject.forgottenThrough()), probe.limit())));
        agenda.ask(keys.shard(trail.account), listing, listed -> {
            var slice = listed.slices(1)[0];
            probe.extend(slice.above(subject.forgottenThrough()), scope, longer);
            longer.removeIf(next -> next.account == scope.payee());
            then.run();
        });
    }
}
