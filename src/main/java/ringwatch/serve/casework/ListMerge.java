package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.Weight;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.Results;

/**
 * Gathers the start of a list whose sorted parts stand on many shards. It asks every source for a little, and then only
 * those that may still have something that belongs in the page. Owned by the query loop.
 */
final class ListMerge<T extends ListMerge.Item, P extends ListMerge.Part<T>> {
    /** The most index entries that one question looks at, so that none keeps the query lane for long. */
    static final int MAX_STEPS = 1000;

    /** The most questions after the first round. */
    private static final int MAX_FURTHER_QUESTIONS = 240;

    /** Room for a full page of usual items, and for as many that follow it. */
    private static final long FULL_BYTES = 12 << 20;

    interface Item {
        Rank rank();

        /** Of items that agree in this, only the first is listed. */
        default Object identity() {
            return rank();
        }
    }

    /** A source's answer: its wanted items below {@code next}, which is null at its end. */
    interface Part<T> {
        List<T> items();

        @Nullable
        Rank next();
    }

    /** A sorted part of the list, and how to ask for some number of its items from a rank on. */
    record Source<P>(int shard, BiFunction<Rank, Integer, Question<P>> question) {}

    /** The first items of the list. If it gave up, some from that rank on may be missing. */
    record Gathered<T extends Item>(List<T> items, @Nullable Rank gaveUpAt) {
        /** For a queue. It must have gathered one more than the limit, to tell whether more follow. */
        Listing<T> asListing(int limit) {
            var next = items.size() > limit
                            && (gaveUpAt == null || items.get(limit).rank().compareTo(gaveUpAt) < 0)
                    ? items.get(limit).rank()
                    : gaveUpAt;
            return new Listing<>(items.stream().limit(limit).toList(), next == null, next);
        }

        /** For a feed whose ranks are its cursors. It leaves out what may not be the next. */
        <R> Results.Page<R> asPage(int limit, long through, Function<T, R> content) {
            long sureThrough = gaveUpAt == null ? through : gaveUpAt.major() - 1;
            var sure = items.stream()
                    .filter(item -> item.rank().major() <= sureThrough)
                    .toList();
            return new Results.Page<>(
                    sure.stream().map(content).toList(),
                    sure.size() == limit ? sure.getLast().rank().major() : sureThrough);
        }
    }

    /** Drops or changes items by what other shards than their own know of them. Their ranks stay. */
    interface Sieve<T> {
        void sift(List<T> items, Consumer<List<T>> then);
    }

    private record Cursor<P>(Source<P> source, Rank from) {}

    private final Reads reads;
    private final int limit;
    private final Sieve<T> sieve;
    private final Consumer<Gathered<T>> done;
    private final Map<Object, T> found = new HashMap<>();
    private long bytes;
    private int questionsLeft = MAX_FURTHER_QUESTIONS;
    private BooleanSupplier timeIsUp = () -> false;

    ListMerge(Reads reads, int limit, Consumer<Gathered<T>> done) {
        this(reads, limit, (items, then) -> then.accept(items), done);
    }

    ListMerge(Reads reads, int limit, Sieve<T> sieve, Consumer<Gathered<T>> done) {
        this.sieve = sieve;
        this.reads = reads;
        this.limit = limit;
        this.done = done;
    }

    static <P> List<Source<P>> everyShard(Keys keys, BiFunction<Rank, Integer, Question<P>> question) {
        return IntStream.range(0, keys.shards())
                .mapToObj(shard -> new Source<>(shard, question))
                .toList();
    }

    /** It then gives up sooner, but not before its first round. */
    ListMerge<T, P> until(BooleanSupplier end) {
        timeIsUp = end;
        return this;
    }

    void gather(List<Source<P>> sources, Rank from) {
        ask(sources.stream().map(source -> new Cursor<>(source, from)).toList());
    }

    private void ask(List<Cursor<P>> cursors) {
        int wanted = Math.min(limit, 2 * limit / Math.max(1, cursors.size()) + 4);
        reads.<Cursor<P>, P>askAll(
                cursors,
                cursor -> cursor.source.shard,
                cursor -> cursor.source.question.apply(cursor.from, wanted),
                parts -> {
                    bytes += parts.stream().mapToLong(Weight::bytesOf).sum();
                    var unfinished = new ArrayList<Cursor<P>>();
                    for (int i = 0; i < parts.size(); i++) {
                        var next = parts.get(i).next();
                        if (next != null) {
                            unfinished.add(new Cursor<>(cursors.get(i).source, next));
                        }
                    }
                    sieve.sift(
                            parts.stream()
                                    .flatMap(part -> part.items().stream())
                                    .toList(),
                            items -> {
                                items.forEach(item -> found.merge(item.identity(), item, this::earlier));
                                goOn(unfinished);
                            });
                });
    }

    private void goOn(List<Cursor<P>> unfinished) {
        var page = found.values().stream()
                .sorted(Comparator.comparing(Item::rank))
                .limit(limit)
                .toList();
        var behind = unfinished.stream()
                .filter(cursor -> page.size() < limit
                        || cursor.from.compareTo(page.getLast().rank()) < 0)
                .sorted(Comparator.comparing(Cursor::from))
                .toList();
        questionsLeft -= behind.size();
        if (behind.isEmpty() || questionsLeft < 0 || isFull(page, behind.getFirst().from) || timeIsUp.getAsBoolean()) {
            done.accept(new Gathered<>(page, behind.isEmpty() ? null : behind.getFirst().from));
        } else {
            ask(behind);
        }
    }

    /** Never before it has an item that is sure to be the first. */
    private boolean isFull(List<T> page, Rank sureBelow) {
        return bytes >= FULL_BYTES && !page.isEmpty() && page.getFirst().rank().compareTo(sureBelow) < 0;
    }

    private T earlier(T one, T other) {
        return one.rank().compareTo(other.rank()) <= 0 ? one : other;
    }
}
