package ringwatch.serve.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.query.Inquiries.Moment;
import ringwatch.serve.query.Results.Page;

/** The ledger numbers rows and alerts without gaps, so a page of a feed is a range of numbers, and the same on every node. */
final class Feeds {
    /** An alert can name some kilobytes, so their page is gathered in steps, between which it is weighed. */
    private static final int ALERTS_IN_FIRST_STEP = 1024;

    /** Each step asks every shard. So a later one takes as many items as should still fit, up to so many times those of the first. */
    private static final int MOST_GROWTH = 4;

    /** How many items a feed has had, how many of them are forgotten, and whether others exist that have no number yet. */
    private record Extent(long length, long forgotten, boolean hasUnnumbered) {
        static Extent ofRows(Moment moment) {
            return new Extent(moment.rows(), moment.cutoff().rows(), moment.rowsAwaitNotice());
        }

        static Extent ofAlerts(Moment moment) {
            return new Extent(moment.alerts(), moment.cutoff().alerts(), false);
        }
    }

    /** Gathers the page that follows a good cursor. */
    private interface Gatherer<T> {
        void run(Moment moment, Reads reads, long after, Consumer<Read<Page<T>>> done);
    }

    /** A feed whose items are numbered: how to ask a shard for a range of them, and how to put the answers in order. */
    private record Numbered<T, A>(
            Function<Moment, Extent> extent,
            int firstStep,
            BiFunction<Long, Long, Question<A>> stretch,
            Function<List<A>, List<T>> merge,
            ToIntFunction<T> bytes) {}

    private static final Numbered<Row, RowSink.Rows> ROWS = new Numbered<>(
            Extent::ofRows,
            Results.MAX_PAGE,
            RowSink.Stretch::new,
            shards -> shards.stream()
                    .flatMap(shard -> shard.rows().stream())
                    .sorted(Comparator.comparingLong(Change.Decided::number))
                    .map(Change.Decided::row)
                    .toList(),
            row -> row.id().packed().length);

    private static final Numbered<Alert, AlertSink.Alerts> ALERTS = new Numbered<>(
            Extent::ofAlerts,
            ALERTS_IN_FIRST_STEP,
            AlertSink.Stretch::new,
            shards -> shards.stream()
                    .flatMap(shard -> shard.alerts().stream())
                    .sorted(Comparator.comparingLong(Alert::number))
                    .toList(),
            AlertSink::bytesOf);

    private final Keys keys;
    private final Inquiries inquiries;

    Feeds(Keys keys, Inquiries inquiries) {
        this.keys = keys;
        this.inquiries = inquiries;
    }

    CompletableFuture<Read<Page<Row>>> decisions(long after, int limit) {
        return numbered(ROWS, after, limit, null);
    }

    CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit) {
        return numbered(ALERTS, after, limit, null);
    }

    CompletableFuture<Read<Page<StoredCase>>> cases(long after, long through, int limit) {
        var timeToWrapUp = inquiries.timeToWrapUp();
        return inquiries.unlessAlertsAreForgotten(
                after,
                page(
                        after,
                        Extent::ofAlerts,
                        (moment, reads, from, done) -> new CaseFeed(
                                        keys, reads, moment, through, limit, timeToWrapUp, Read.found(done))
                                .gatherAfter(from)));
    }

    /** Cursor 0 stands for the oldest item that is kept. */
    private <T> CompletableFuture<Read<Page<T>>> page(
            long after, Function<Moment, Extent> extentAt, Gatherer<T> gatherer) {
        return inquiries.ofShards((moment, reads, done) -> {
            var extent = extentAt.apply(moment);
            if (after < Results.BEFORE_FIRST || after > extent.length) {
                done.accept(new Read.Missing<>());
            } else if (after != 0 && Math.max(0, after) < extent.forgotten) {
                done.accept(new Read.Found<>(new Page<>(List.of(), extent.forgotten, true)));
            } else if (extent.hasUnnumbered && Math.max(after, extent.forgotten) == extent.length) {
                done.accept(new Read.Unavailable<>("Newer rows wait for every shard to catch up"));
            } else {
                gatherer.run(moment, reads, Math.max(after, extent.forgotten), done);
            }
        });
    }

    /** A copy that is ahead of the moment may have forgotten some items. The next try then has a later cutoff. */
    private <T, A> CompletableFuture<Read<Page<T>>> numbered(
            Numbered<T, A> feed, long after, int limit, @Nullable Cutoff lackedUnder) {
        var timeToWrapUp = inquiries.timeToWrapUp();
        return page(after, feed.extent, (moment, reads, from, done) -> {
            Invariant.checkWork(!moment.cutoff().equals(lackedUnder), "the shards hold every item of a feed", from);
            long through = Math.min(feed.extent.apply(moment).length, from + limit);
            gather(
                    feed,
                    reads,
                    new Page<>(new ArrayList<>(), from),
                    0,
                    through,
                    timeToWrapUp,
                    page -> page.ifPresentOrElse(whole -> done.accept(new Read.Found<>(whole)), () -> {
                        var _ = numbered(feed, after, limit, moment.cutoff()).thenAccept(done);
                    }));
        });
    }

    /** Gives nothing if an item is lacking. */
    private <T, A> void gather(
            Numbered<T, A> feed,
            Reads reads,
            Page<T> soFar,
            long bytes,
            long through,
            BooleanSupplier timeToWrapUp,
            Consumer<Optional<Page<T>>> done) {
        if (soFar.next() == through
                || (!soFar.items().isEmpty() && timeToWrapUp.getAsBoolean())
                || bytes >= Results.FULL_PAGE_BYTES) {
            done.accept(Optional.of(soFar));
            return;
        }
        long shouldFit = (Results.FULL_PAGE_BYTES - bytes) * soFar.items().size() / Math.max(1, bytes);
        long end =
                Math.min(through, soFar.next() + Math.clamp(shouldFit, feed.firstStep, MOST_GROWTH * feed.firstStep));
        reads.askEveryShard(keys.shards(), feed.stretch.apply(soFar.next(), end), shards -> {
            var items = feed.merge.apply(shards);
            if (items.size() == end - soFar.next()) {
                soFar.items().addAll(items);
                long more = items.stream().mapToLong(feed.bytes::applyAsInt).sum();
                gather(feed, reads, new Page<>(soFar.items(), end), bytes + more, through, timeToWrapUp, done);
            } else {
                done.accept(Optional.empty());
            }
        });
    }
}
