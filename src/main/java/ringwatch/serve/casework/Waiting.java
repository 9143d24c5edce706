package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
final class Waiting {
    private static final int PLACE_BITS = 56;

    @WireId(750)
    record Scan(StopLists.Wanted list, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(Rank rank, StoredTransfer stored) implements ListMerge.Item {}

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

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

    private final Archive archive;
    private final StopLists lists;

    Waiting(Archive archive, StopLists lists) {
        this.archive = archive;
        this.lists = lists;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    /** A page is empty only at the end, so a search that runs out of time gives none. The next gets further. */
    void page(Reads reads, Query query, long after, int limit, Consumer<Read<Results.Page<StoredTransfer>>> done) {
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
                    if (!page.items().isEmpty() || next == query.end()) {
                        done.accept(new Read.Found<>(new Results.Page<>(page.items(), next)));
                    } else if (query.timeIsUp.getAsBoolean()) {
                        done.accept(
                                new Read.Unavailable<>(
                                        "Very many resolved transfers follow this cursor. Ask again, and the search goes on from where it is"));
                    } else {
                        page(reads, query, next, limit, done);
                    }
                })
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
