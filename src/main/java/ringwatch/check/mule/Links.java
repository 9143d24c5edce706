package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.QUICK;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Guide.Coverage;
import ringwatch.check.mule.Guide.Known;
import ringwatch.graph.reference.Span;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * One search's steps through customers and identifiers. It tries the filter's leads, and lists everyone from the shards
 * only where the filter may lack some.
 */
final class Links {
    /** The end of a path with its customer, and a way on from there, named as evidence names it. */
    private record Way(Path path, Name customer, String link) {
        Goal goal() {
            return path.goal();
        }
    }

    private record Tried(Name from, String link, Name customer) {}

    private final Keys keys;
    private final Guide guide;
    private final Moves moves;
    private final long position;
    private final BiConsumer<Path, Name> visit;
    private final Set<Tried> tried = new HashSet<>();
    private final Set<Name> exemptIdentifiers = new HashSet<>();

    /** {@code visit} gets each longer path, with the customer that its end must prove to have. */
    Links(Keys keys, Guide guide, Moves moves, long position, BiConsumer<Path, Name> visit) {
        this.keys = keys;
        this.guide = guide;
        this.moves = moves;
        this.position = position;
        this.visit = visit;
    }

    void forgetTried() {
        tried.clear();
    }

    void follow(Path path, Name customer) {
        if (guide.mayBeLinked(customer, path.goal())) {
            toAccounts(new Way(path, customer, "customer:" + customer), customer);
            listIdentifiers(path, customer, null);
        }
    }

    private void toAccounts(Way way, Name customer) {
        var known = guide.accountsOf(customer, way.goal());
        tryEach(known, account -> stepTo(way, account, customer));
        if (known.coverage() != Coverage.WHOLE) {
            listAccounts(way, customer, known.size(), null);
        }
    }

    private void listAccounts(Way way, Name customer, int triedLeads, @Nullable Name from) {
        moves.ask(keys.shard(customer), new Ask.AccountsOf(customer, from, position, QUICK), page -> {
            tryEach(page.names().iterator(), account -> {
                if (guide.mayMeet(account, way.goal())) {
                    stepTo(way, account, customer);
                }
            });
            var next = page.next();
            if (next != null) {
                moves.add(() -> onceCovered(
                        way,
                        () -> guide.accountsOf(customer, way.goal()),
                        triedLeads,
                        () -> toAccounts(way, customer),
                        () -> listAccounts(way, customer, triedLeads, next)));
            }
        });
    }

    private void stepTo(Way way, Name account, Name customer) {
        visit.accept(way.path().by(way.link(), account), customer);
    }

    private void listIdentifiers(Path path, Name customer, @Nullable Name from) {
        moves.ask(keys.shard(customer), identifiersOf(customer, from), page -> {
            tryEach(
                    page.names().iterator(),
                    identifier -> toHolders(new Way(path, customer, identifier.toString()), identifier));
            if (page.next() != null) {
                listIdentifiers(path, customer, page.next());
            }
        });
    }

    private void toHolders(Way way, Name identifier) {
        var known = guide.holdersOf(identifier, way.goal());
        tryEach(known, holder -> confirmHolder(way, identifier, holder));
        if (known.coverage() != Coverage.WHOLE) {
            listHolders(way, identifier, known.size());
        }
    }

    private void confirmHolder(Way way, Name identifier, Name holder) {
        if (exemptIdentifiers.contains(identifier) || !isNew(way, holder)) {
            return;
        }
        askAhead(way, holder);
        moves.ask(keys.shard(identifier), new Ask.Holds(identifier, holder, position), holding -> {
            switch (holding) {
                case HELD -> toAccounts(way, holder);
                case EXEMPT -> exemptIdentifiers.add(identifier);
                case NOT_HELD -> {}
            }
        });
    }

    /** The filter's holders nearly always do hold, so what comes next is asked along with that. */
    private void askAhead(Way way, Name holder) {
        var known = guide.accountsOf(holder, way.goal());
        if (known.size() > 0) {
            var account = known.all().getFirst().iterator().next();
            moves.askEarly(
                    keys.shard(account), Ask.Probe.first(account, way.goal().afterStep(), position));
        }
        if (known.ofMules().isEmpty() && way.goal() == Goal.NEAR) {
            moves.askEarly(keys.shard(holder), identifiersOf(holder, null));
        }
    }

    private Ask.IdentifiersOf identifiersOf(Name customer, @Nullable Name from) {
        return new Ask.IdentifiersOf(customer, from, Span.at(position), QUICK);
    }

    /** For more than a page of holders it is always quicker to wait for the filter. */
    private void listHolders(Way way, Name identifier, int triedLeads) {
        moves.ask(keys.shard(identifier), new Ask.HoldersOf(identifier, null, Span.at(position), QUICK), holders -> {
            if (holders.page().next() != null) {
                moves.add(() -> awaitHolders(way, identifier, triedLeads));
                return;
            }
            tryEach(holders.page().names().iterator(), holder -> {
                if (isNew(way, holder)) {
                    toAccounts(way, holder);
                }
            });
        });
    }

    private void awaitHolders(Way way, Name identifier, int triedLeads) {
        Runnable again = () -> toHolders(way, identifier);
        onceCovered(way, () -> guide.holdersOfWide(identifier, way.goal()), triedLeads, again, again);
    }

    /**
     * For a list of more than a page: waiting for the filter is quicker than walking it, unless that is in vain. The wait
     * also ends when the filter has more than {@code triedLeads}.
     */
    private void onceCovered(Way way, Supplier<Known> leads, int triedLeads, Runnable byFilter, Runnable byWalking) {
        var known = leads.get();
        if (known.coverage() == Coverage.NEVER) {
            byWalking.run();
        } else if (known.coverage() == Coverage.WHOLE || known.size() > triedLeads) {
            byFilter.run();
        } else {
            moves.ask(
                    keys.shard(way.customer()),
                    new Ask.Pause(),
                    _ -> onceCovered(way, leads, triedLeads, byFilter, byWalking));
        }
    }

    private boolean isNew(Way way, Name holder) {
        return !holder.equals(way.customer()) && tried.add(new Tried(way.path().end(), way.link(), holder));
    }

    private void tryEach(Known known, Consumer<Name> attempt) {
        known.all().forEach(list -> tryEach(list.iterator(), attempt));
    }

    /** One move at a time, so that a long list costs only as much as is used of it. */
    private void tryEach(Iterator<Name> names, Consumer<Name> attempt) {
        if (names.hasNext()) {
            moves.add(() -> {
                attempt.accept(names.next());
                tryEach(names, attempt);
            });
        }
    }
}
