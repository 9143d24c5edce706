package ringwatch.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** Follows one feed from its start for as long as the run lasts, in pages of changing size. */
final class FeedReader<T> {
    private static final long POLL_NANOS = Nanos.millis(300);

    /** One of the feeds of {@link Results}. */
    interface Feed<T> {
        CompletableFuture<Read<Results.Page<T>>> page(Results results, long after, int limit);
    }

    /** Says what it is to have read an item. */
    interface Sighting<T> {
        Seen of(int node, int place, T item);
    }

    /** All that a feed ever had, and how many of those are forgotten. */
    record Truth<T>(List<T> items, LongSupplier forgotten) {}

    /** What was forgotten before it could be read is filled in from the truth. */
    final List<T> items = new ArrayList<>();

    private final Scheduler scheduler;
    private final Supplier<Host> source;
    private final Feed<T> feed;
    private final Sighting<T> sighting;
    private final Consumer<Seen> checkers;
    private final Truth<T> truth;
    private long cursor;

    FeedReader(
            Scheduler scheduler,
            Supplier<Host> source,
            Feed<T> feed,
            Truth<T> truth,
            Sighting<T> sighting,
            Consumer<Seen> checkers) {
        this.truth = truth;
        this.scheduler = scheduler;
        this.source = source;
        this.feed = feed;
        this.sighting = sighting;
        this.checkers = checkers;
        pollLater();
    }

    private void poll() {
        var host = source.get();
        int limit = scheduler.pick(List.of(1, 7, 100, Results.MAX_PAGE));
        long forgottenBefore = truth.forgotten.getAsLong();
        host.call(node -> feed.page(node.results(), cursor, limit), answer -> {
            switch (answer.orElseGet(() -> new Read.Unavailable<>("no connection"))) {
                case Read.Found<Results.Page<T>>(var page) -> take(host, page, limit, forgottenBefore);
                case Read.Missing<Results.Page<T>> _ -> Checker.require(false, "A cursor works on every node", cursor);
                case Read.Unavailable<Results.Page<T>> _ -> pollLater();
            }
        });
    }

    private void take(Host host, Results.Page<T> page, int limit, long forgottenBefore) {
        Checker.require(page.items().size() <= limit, "A page keeps to its limit", page);
        int from = (int) page.next() - page.items().size();
        Checker.require(from >= forgottenBefore, "A feed shows nothing that is forgotten", page);
        Checker.require(
                from == cursor
                        || (from > cursor && from <= truth.forgotten.getAsLong() && (cursor == 0 || page.missed())),
                "A feed skips only what is forgotten, and says so",
                cursor,
                page);
        for (var item : Stream.concat(truth.items.subList((int) cursor, from).stream(), page.items().stream())
                .toList()) {
            checkers.accept(sighting.of(host.id, items.size(), item));
            items.add(item);
        }
        cursor = page.next();
        if (page.items().size() == limit || page.missed()) {
            poll();
        } else {
            pollLater();
        }
    }

    private void pollLater() {
        scheduler.after(scheduler.between(POLL_NANOS / 2, POLL_NANOS), this::poll);
    }
}
