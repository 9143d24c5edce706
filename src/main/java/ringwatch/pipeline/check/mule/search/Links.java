package ringwatch.pipeline.check.mule.search;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.mule.filter.EntryLog;
import ringwatch.pipeline.check.mule.filter.Level;
import ringwatch.pipeline.check.mule.filter.LinkGraph;
import ringwatch.pipeline.check.mule.filter.LoadQuestions;
import ringwatch.pipeline.check.mule.filter.MuleNeighbours;
import ringwatch.store.reference.Span;

/**
 * One search's steps through customers and identifiers, from an account inwards to the accounts four levels nearer a mule.
 * It takes each link from the filter, or lists it from the shards where the filter may lack some. The path gathers a claim
 * for each link.
 */
final class Links {
    private static final int ENTRIES_IN_A_MOVE = 64;

    private final PathSearch search;
    private final Keys keys;
    private final Agenda agenda;
    private final MuleNeighbours neighbours;
    private final LinkGraph graph;
    private final long position;
    private final boolean lists;

    /** Unless it {@code lists}, it follows only the links that the filter has. */
    Links(PathSearch search, Keys keys, Agenda agenda, MuleNeighbours neighbours, long position, boolean lists) {
        this.search = search;
        this.keys = keys;
        this.agenda = agenda;
        this.neighbours = neighbours;
        this.graph = neighbours.filter().graph;
        this.position = position;
        this.lists = lists;
    }

    /** Whether the filter has an entry for all of a level. It has none for the links of a hub's neighbours. */
    private boolean areKnown(Level level) {
        return !level.isOptional() || (neighbours.hubs().isEmpty() && graph.covers(level, position) && !graph.isFull());
    }

    /** Goes on from a name at a level. {@code outer} is the name that led to it. */
    void follow(Path path, Level level, Name name, @Nullable Name outer) {
        if (level.kind() == Level.Kind.HOLDER) {
            agenda.add(() -> follow(path.by("customer:" + name), level.inner().inner(), name, name));
        }
        if (level.kind() != Level.Kind.IDENTIFIER) {
            leave(path, level, name, outer);
        } else if (!neighbours.table().isExemptIdentifier(name, position)) {
            search.throughIdentifier(name, () -> leave(path, level, name, outer));
        }
    }

    private void leave(Path path, Level level, Name name, @Nullable Name outer) {
        if (!lists || areKnown(level)) {
            followEntries(path, level, name, outer, graph.newest(level, name));
        } else if (level.kind() == Level.Kind.IDENTIFIER && neighbours.filter().isWide(name)) {
            agenda.add(() -> awaitHolders(path, name));
        } else {
            agenda.add(() -> list(path, level, name, outer, null));
        }
    }

    /** One move at a time, so that a long chain costs only as much as is used of it. */
    private void followEntries(Path path, Level level, Name name, @Nullable Name outer, int entry) {
        if (entry != EntryLog.NONE) {
            agenda.add(() -> {
                var inner = graph.inner(entry);
                if (search.mayHold(path)) {
                    if (inner != null) {
                        step(path, level, name, outer, inner);
                    }
                    followEntries(path, level, name, outer, graph.log.older(entry, name));
                }
            });
        }
    }

    private void list(Path path, Level level, Name name, @Nullable Name outer, @Nullable Name from) {
        var question = new LoadQuestions.Related(
                level.kindInwards(), name, from, Span.at(position), Question.Lane.QUICK, false);
        agenda.ask(keys.shard(name), question, found -> {
            var next = found.page().next();
            if (next != null && level.kind() == Level.Kind.IDENTIFIER) {
                agenda.add(() -> awaitHolders(path, name));
                return;
            }
            found.page().names().forEach(inner -> agenda.add(() -> step(path, level, name, outer, inner)));
            if (next != null) {
                agenda.add(() -> list(path, level, name, outer, next));
            }
        });
    }

    private void step(Path path, Level level, Name name, @Nullable Name outer, Name inner) {
        var next = level.inner();
        switch (level.kind()) {
            case ACCOUNT -> follow(path.given(new Claim.Owned(name, inner, position)), next, inner, name);
            case HOLDER ->
                follow(path.by(inner.toString()).given(new Claim.Held(inner, name, position)), next, inner, name);
            case IDENTIFIER -> {
                if (!inner.equals(outer)) {
                    follow(path.given(new Claim.Held(name, inner, position)), next, inner, name);
                }
            }
            case CUSTOMER -> search.arrive(path.given(new Claim.Owned(inner, name, position)), next, inner);
        }
    }

    private void awaitHolders(Path path, Name identifier) {
        var holders = neighbours.filter().holdersOf(identifier);
        if (holders.covers(Level.NEIGHBOUR, position)) {
            tryHolders(path, identifier, holders, 0, holders.log.end());
        } else {
            search.pause(() -> awaitHolders(path, identifier));
        }
    }

    private void tryHolders(Path path, Name identifier, LinkGraph holders, int from, int end) {
        int entry = from;
        for (int left = ENTRIES_IN_A_MOVE; left > 0 && entry < end; left--, entry = holders.log.after(entry)) {
            if (holders.log.kind(entry) == Level.NEIGHBOUR.ordinal() && neighbours.everHas(holders.log.key(entry))) {
                var account = holders.log.name(entry, 0);
                var customer = Objects.requireNonNull(holders.inner(entry));
                var held = path.given(new Claim.Held(identifier, customer, position));
                // The customer that led here is a holder too, and its own accounts are tried by that shorter link.
                if (!path.claims().contains(held.claims().getLast())) {
                    agenda.add(() -> {
                        if (search.isStillNear(account)) {
                            step(held, Level.NEIGHBOUR_CUSTOMER, customer, identifier, account);
                        }
                    });
                }
            }
        }
        int next = entry;
        if (next < end) {
            agenda.add(() -> tryHolders(path, identifier, holders, next, end));
        }
    }
}
