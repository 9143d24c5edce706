package ringwatch.pipeline.check.mule.search;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Legs;
import ringwatch.pipeline.check.grade.Period;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Leg;
import ringwatch.pipeline.check.mule.filter.Level;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Ref;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/**
 * Looks for a strong path from the payee to a mule. An account that is not busy has so few transfers that one answer has them all,
 * and a busy one leads nowhere. Transfers are read only once their edges make a path.
 */
final class StrongPathSearch extends PathSearch {
    @WireId(515)
    record Holders(Name identifier, @Nullable Name from, long position) implements Question<Names> {
        /** A page also looks at former holders, and only those can call for a second. */
        Names in(ReferenceData reference) {
            int limit = from == null ? 2 * Rules.MAX_HOLDERS : ReferenceData.PAGE_NAMES;
            return reference.holdersOf(identifier, from, Span.at(position), limit);
        }
    }

    /** The two kinds of strong path. No path mixes their steps. */
    private enum Kind {
        /** Links, and recent transfers of accounts that are not busy. */
        CLOSE_TIES,
        /** Large sums that came from the mule, to accounts that were not busy until then. */
        MULE_MONEY
    }

    private final Period period;
    private final long muleMoney;
    private final Map<Name, Boolean> isHeldByFew = new HashMap<>(0);

    StrongPathSearch(Keys keys, Filters filters, Subject subject, @Nullable ShortLists lists, Agenda agenda) {
        super(keys, filters, subject, lists, agenda);
        this.period = new Period(subject);
        this.muleMoney = subject.policy().rules().muleMoneyMinor();
    }

    @Override
    void addFirstSteps(Path payee) {
        stepByTransfers(payee, Kind.CLOSE_TIES);
        if (muleMoney != Rules.NO_AMOUNT) {
            stepByTransfers(payee, Kind.MULE_MONEY);
        }
        if (mayTouchMule(payee.end())) {
            // A shared customer takes a round less, and would overtake the better evidence.
            agenda.otherwise(() -> stepByLinks(payee));
        } else {
            stepByLinks(payee);
        }
    }

    private void stepByLinks(Path payee) {
        followKnownLinks(payee, Level.NEIGHBOUR);
        followKnownLinks(payee, Level.LINKED);
    }

    /** For a neighbour that a link has led to. */
    @Override
    void stepToMule(Path path) {
        followKnownLinks(path, Level.NEIGHBOUR);
        if (mayTouchMule(path.end())) {
            list(
                    keys.key(path.end()),
                    Kind.CLOSE_TIES,
                    activity ->
                            lastSteps(Kind.CLOSE_TIES, activity, Period.NO_STEP).forEach(last -> takeLast(path, last)));
        }
    }

    @Override
    void throughIdentifier(Name identifier, Runnable step) {
        agenda.add(() -> {
            var known = isHeldByFew.get(identifier);
            if (known == null) {
                countHolders(new Holders(identifier, null, position), 0, step);
            } else if (known) {
                step.run();
            }
        });
    }

    private void countHolders(Holders question, int before, Runnable ifFew) {
        agenda.ask(keys.shard(question.identifier), question, page -> {
            int holders = before + page.names().size();
            if (holders <= Rules.MAX_HOLDERS && page.next() != null) {
                agenda.add(() -> countHolders(new Holders(question.identifier, page.next(), position), holders, ifFew));
            } else {
                isHeldByFew.put(question.identifier, holders <= Rules.MAX_HOLDERS);
                throughIdentifier(question.identifier, ifFew);
            }
        });
    }

    private void stepByTransfers(Path payee, Kind kind) {
        list(keys.key(payee.end()), kind, activity -> {
            lastSteps(kind, activity, Period.NO_STEP).forEach(only -> takeLast(payee, only));
            for (var first : activity.edges()) {
                if (isStep(kind, activity, first, Period.NO_STEP)
                        && neighbours().everHas(first.other())
                        && neighbours().has(first.other(), subject.forgottenThrough(), position)) {
                    list(first.other(), kind, middle -> stepOn(payee, kind, first, middle));
                }
            }
        });
    }

    private void stepOn(Path payee, Kind kind, Edge first, Period.Load middle) {
        var lastSteps = lastSteps(kind, middle, first.ref());
        boolean mayLink = kind == Kind.CLOSE_TIES && !middle.isBusy(first.ref(), Period.NO_STEP);
        if (mayLink || !lastSteps.isEmpty()) {
            take(
                    payee,
                    first,
                    (step, account) -> unlessExempt(step.to(account), path -> {
                        lastSteps.forEach(last -> takeLast(path, last));
                        if (mayLink) {
                            followKnownLinks(path, Level.NEIGHBOUR);
                        }
                    }));
        }
    }

    private void list(long account, Kind kind, Consumer<Period.Load> then) {
        var question =
                kind == Kind.CLOSE_TIES ? period.activity(account, 0) : period.earliestActivity(account, muleMoney);
        var lists = listsOf(account);
        Consumer<List<Edge>> weigh = edges -> {
            if (kind == Kind.CLOSE_TIES || edges.stream().anyMatch(this::mayComeFromMule)) {
                period.weigh(agenda, question, edges, then);
            } else {
                then.accept(period.unweighed(edges));
            }
        };
        agenda.add(() -> {
            if (lists == null) {
                agenda.ask(keys.shard(account), question, found -> weigh.accept(found.edges()));
            } else {
                weigh.accept(question.by(lists::select));
            }
        });
    }

    private boolean mayComeFromMule(Edge edge) {
        return edge.direction() == Direction.IN
                && (filters.table().mayBeMule(edge.other()) || neighbours().everHas(edge.other()));
    }

    /** As far as the account can tell whose activity this is, which is the one nearer to the payee. */
    private boolean isStep(Kind kind, Period.Load activity, Edge edge, long stepBefore) {
        return switch (kind) {
            case CLOSE_TIES -> period.isRecent(edge.timeMicros()) && !activity.isBusy(edge.ref(), stepBefore);
            case MULE_MONEY ->
                edge.direction() == Direction.IN
                        && edge.amountMinor() >= muleMoney
                        && !activity.isBusyThrough(edge.timeMicros(), edge.ref(), stepBefore);
        };
    }

    private List<Edge> lastSteps(Kind kind, Period.Load activity, long stepBefore) {
        return activity.edges().stream()
                .filter(edge -> isStep(kind, activity, edge, stepBefore)
                        && filters.table().mayBeMule(edge.other()))
                .toList();
    }

    private void takeLast(Path path, Edge edge) {
        take(path, edge, (step, account) -> arrive(step, Level.MULE, account));
    }

    /** Gives the path with the edge's transfer, and the account at its far end, unless it is undone or another account's. */
    private void take(Path path, Edge edge, BiConsumer<Path, Name> then) {
        agenda.add(() -> new Legs(agenda, keys, subject).read(edge.ref(), standing -> {
            var leg = Leg.of(standing.transfer(), Ref.position(edge.ref()));
            boolean isPaid = edge.direction() == Direction.IN;
            if (path.end().equals(isPaid ? leg.payee() : leg.payer()) && !standing.isUndone()) {
                then.accept(path.by(leg), isPaid ? leg.payer() : leg.payee());
            }
        }));
    }
}
