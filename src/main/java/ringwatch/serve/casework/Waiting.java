package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.casework.StopLists.Source;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/**
 * The transfers that wait, of one bank or of all, in the order of their decisions. Those that were stopped before format 6 come first,
 * since only the hub's two older lists have them. So a cursor is a {@link Source} and a place in it.
 */
record Waiting(Archive archive, StopLists lists) {
    private static final int PLACE_BITS = 56;

    @WireId(750)
    record Scan(StopLists.Wanted list, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(Rank rank, StoredTransfer stored) implements ListMerge.Item {}

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    record Stretch(Results.Page<StoredTransfer> page, boolean isLast) {}

    /** @param oldThrough the last position that was saved before format 6 */
    record Query(String bank, long oldThrough, Inquiries.Moment moment, BooleanSupplier timeIsUp) {
        StopLists.Wanted in(Source source) {
            return new StopLists.Wanted(source, bank, source == Source.ALERTED ? oldThrough : moment.rows());
        }

        long first(long after) {
            return oldThrough == 0 ? Math.max(after, cursor(Source.STOPPED, 0)) : after;
        }

        long end() {
            return cursor(Source.STOPPED, moment.rows());
        }
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    /** A page is empty only at the end, so it searches one stretch after another until it has an item. */
    static CompletableFuture<Read<Results.Page<StoredTransfer>>> firstPage(
            long after, BooleanSupplier goesOn, LongFunction<CompletableFuture<Read<Stretch>>> search) {
        return Read.after(search.apply(after), stretch -> {
            if (stretch.isLast || !stretch.page.items().isEmpty()) {
                return completedFuture(new Read.Found<>(stretch.page));
            }
            return goesOn.getAsBoolean()
                    ? firstPage(stretch.page.next(), goesOn, search)
                    : completedFuture(
                            new Read.Unavailable<>(
                                    "Very many resolved transfers follow this cursor. Ask again, and the search goes on from where it is"));
        });
    }

    /** As far as one query gets in one source. */
    void search(Reads reads, Query query, long after, int limit, Consumer<Read<Stretch>> done) {
        if (after > query.end()) {
            done.accept(new Read.Missing<>());
            return;
        }
        var source = Source.values()[(int) (query.first(after) >>> PLACE_BITS)];
        var list = query.in(source);
        new ListMerge<Hit, Hits>(reads, limit, hits -> {
                    var page = hits.asPage(limit, list.through(), Hit::stored);
                    long next = source == Source.STOPPED || page.next() < list.through()
                            ? cursor(source, page.next())
                            : cursor(source, 0) + (1L << PLACE_BITS);
                    done.accept(
                            new Read.Found<>(new Stretch(new Results.Page<>(page.items(), next), next == query.end())));
                })
                .until(query.timeIsUp)
                .gather(
                        ListMerge.everyShard(archive.keys, (from, wanted) -> new Scan(list, from, wanted)),
                        Rank.of(query.first(after) - cursor(source, 0) + 1));
    }

    @SuppressWarnings("EnumOrdinal") // The sources are read in their order.
    private static long cursor(Source source, long place) {
        return ((long) source.ordinal() << PLACE_BITS) + place;
    }

    private Hits scan(int shard, Scan ask) {
        var hits = new BoundedScan<Hit>(ask.wanted);
        lists.once(shard, ask.list, true, ask.from, hits, (rank, file) -> Optional.of(new Hit(rank, file.stored())));
        return new Hits(hits.items(), hits.next());
    }
}
