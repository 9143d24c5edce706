package ringwatch.serve.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.reference.RowHistory;

/** Answers {@link Imports} from the ledger, and from the versions that the shards keep of each thing. */
public final class ImportQueries implements Imports {
    /** What is asked of each row. */
    sealed interface Test {
        record ChangedByOthers(ImportTrail trail) implements Test {}

        record NotSavedSince(long position) implements Test {}

        record Stale(ImportTrail trail) implements Test {}

        record NotInForce() implements Test {}
    }

    @WireId(523)
    record Among(Test test, List<Event> rows, long position) implements Question.Query<int[]> {}

    private interface OfFile<T> {
        void run(ImportTrail trail, Rows rows, Consumer<T> done);
    }

    private final RowHistory history;
    private final Inquiries inquiries;

    public ImportQueries(RowHistory history, Inquiries inquiries) {
        this.history = history;
        this.inquiries = inquiries;
    }

    public static void serve(RowHistory history, Answers answers) {
        answers.serve(
                Among.class,
                int[].class,
                (_, q) -> IntStream.range(0, q.rows.size())
                        .filter(i -> passes(history, q.test, q.rows.get(i), q.position))
                        .toArray());
    }

    private static boolean passes(RowHistory history, Test test, Event row, long through) {
        return switch (test) {
            case Test.ChangedByOthers(var trail) -> history.wasChangedByOthers(row, trail, through);
            case Test.NotSavedSince(long position) -> !history.wasSaved(row, position, through);
            case Test.Stale(var trail) ->
                !history.wasSaved(row, trail.began(), through)
                        && (history.wasChangedByOthers(row, trail, through) || history.wasReplaced(row, trail.began()));
            case Test.NotInForce _ -> !history.isInForce(row, through);
        };
    }

    @Override
    public CompletableFuture<Read<File>> file(String digest) {
        return inquiries.ofLedger(
                ledger -> new File(ledger.lastPosition(), ledger.chunksOf(digest), ledger.trailOf(digest)));
    }

    @Override
    public CompletableFuture<Read<Sifted>> sift(String digest, List<Event> events) {
        // The shards need not be asked about each row while the ledger knows that no other has come.
        var packed = Events.packed(events);
        return inquiries
                .ofLedger(ledger -> ledger.isAloneIn(digest, packed)
                        ? Optional.of(new Sifted(ledger.lastPosition(), packed.asList(), List.of()))
                        : Optional.<Sifted>empty())
                .thenCompose(read -> switch (read) {
                    case Read.Found<Optional<Sifted>>(var all)
                    when all.isPresent() -> CompletableFuture.completedFuture(new Read.Found<>(all.get()));
                    case Read.Unavailable<?>(String cause) ->
                        CompletableFuture.completedFuture(new Read.Unavailable<>(cause));
                    default -> siftAtTheShards(digest, events);
                });
    }

    private CompletableFuture<Read<Sifted>> siftAtTheShards(String digest, List<Event> events) {
        return ofFile(
                digest,
                events,
                (trail, rows, done) -> rows.filter(
                        trail,
                        Test.ChangedByOthers::new,
                        changed -> rows.filter(
                                changed,
                                new Test.NotSavedSince(trail.began()),
                                overtaken -> done.accept(
                                        new Sifted(rows.position, rows.without(Set.copyOf(changed)), overtaken)))));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> staleAmong(String digest, List<Event> events) {
        return ofFile(digest, events, (trail, rows, done) -> rows.filter(trail, Test.Stale::new, done));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> changedAmong(String digest, List<Event> events) {
        return ofFile(digest, events, (trail, rows, done) -> rows.filter(trail, Test.ChangedByOthers::new, done));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> notInForceAmong(List<Event> events) {
        return inquiries.ofShards((moment, reads, done) -> {
            var rows = new Rows(events, moment.lastPosition(), reads);
            rows.filter(rows.all(), new Test.NotInForce(), found -> done.accept(new Read.Found<>(found)));
        });
    }

    @Override
    public CompletableFuture<Read<List<Event.Account>>> unlinkingAmong(List<Event> events, long position) {
        if (events.stream().noneMatch(Event.Account.class::isInstance)) {
            return CompletableFuture.completedFuture(new Read.Found<>(List.of()));
        }
        return inquiries.<Boolean, List<Event.Account>>ofShards(
                ledger -> ledger.policy().rules().hasSecondApprovals(),
                isGuarded -> (_, reads, done) -> new Rows(isGuarded ? events : List.of(), position, reads)
                        .unlinking(found -> done.accept(new Read.Found<>(found))));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> guardedAmong(List<Event> rows, Precondition precondition) {
        return inquiries.ofLedger(ledger -> {
            var waits = ledger.amendments().needsSecondName(precondition);
            return IntStream.range(0, rows.size())
                    .filter(i -> waits.test(rows.get(i)))
                    .boxed()
                    .toList();
        });
    }

    private <T> CompletableFuture<Read<T>> ofFile(String digest, List<Event> events, OfFile<T> query) {
        return inquiries.<Optional<ImportTrail>, T>ofShards(
                ledger -> ledger.trailOf(digest),
                trail -> (moment, reads, done) -> trail.ifPresentOrElse(
                        begun -> query.run(
                                begun,
                                new Rows(events, moment.lastPosition(), reads),
                                found -> done.accept(new Read.Found<>(found))),
                        () -> done.accept(new Read.Missing<>())));
    }

    /** A chunk's rows, as the shards see them at a position. */
    private final class Rows {
        private final List<Event> events;
        private final long position;
        private final Reads reads;

        Rows(List<Event> events, long position, Reads reads) {
            this.events = events;
            this.position = position;
            this.reads = reads;
        }

        List<Integer> all() {
            return IntStream.range(0, events.size()).boxed().toList();
        }

        void unlinking(Consumer<List<Event.Account>> then) {
            var accounts = events.stream()
                    .filter(Event.Account.class::isInstance)
                    .map(Event.Account.class::cast)
                    .toList();
            var found = new ArrayList<Event.Account>();
            int[] missing = {accounts.size()};
            for (var row : accounts) {
                reads.ask(history.shardOf(row), new AccountLookup.StateOf(row.account(), position), state -> {
                    if (!state.rows().isEmpty() && row.unlinks(state.rows().getFirst())) {
                        found.add(row);
                    }
                    if (--missing[0] == 0) {
                        then.accept(found);
                    }
                });
            }
            if (accounts.isEmpty()) {
                then.accept(found);
            }
        }

        List<Event> without(Set<Integer> indexes) {
            return all().stream()
                    .filter(i -> !indexes.contains(i))
                    .map(events::get)
                    .toList();
        }

        /** A trail can be long, so it travels only for the few rows that pass if no change is the import's own. */
        void filter(ImportTrail trail, Function<ImportTrail, Test> test, Consumer<List<Integer>> then) {
            filter(all(), test.apply(ImportTrail.from(trail.began())), few -> filter(few, test.apply(trail), then));
        }

        /** Gives those of the indexes whose rows pass, in order. */
        void filter(List<Integer> indexes, Test test, Consumer<List<Integer>> then) {
            if (indexes.isEmpty()) {
                then.accept(List.of());
                return;
            }
            var asked = indexes.stream().map(events::get).toList();
            var passed = new TreeSet<Integer>();
            int[] missing = {asked.size()};
            reads.<int[]>askGroups(
                    asked.stream().mapToInt(history::shardOf).toArray(),
                    items -> new Among(
                            test, Arrays.stream(items).mapToObj(asked::get).toList(), position),
                    (items, found) -> {
                        Arrays.stream(found).forEach(i -> passed.add(indexes.get(items[i])));
                        missing[0] -= items.length;
                        if (missing[0] == 0) {
                            then.accept(new ArrayList<>(passed));
                        }
                    });
        }
    }
}
