package ringwatch.sink;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import ringwatch.cluster.Question;
import ringwatch.graph.AccountView;
import ringwatch.ledger.Change;
import ringwatch.ledger.Ledger;
import ringwatch.model.Alert;
import ringwatch.model.Event;
import ringwatch.model.Grant;
import ringwatch.model.Invariant;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Policy;
import ringwatch.model.Row;

/**
 * Answers the API's reads. The ledger numbers rows and alerts without gaps, so a page of a feed is a range of numbers,
 * and the same on every node.
 */
public final class Queries implements Results {
    private final Keys keys;
    private final Inquiries inquiries;
    private final TransferLookup transfers;
    private final AccountLookup accounts;

    public Queries(Keys keys, Inquiries inquiries, TransferLookup transfers, AccountLookup accounts) {
        this.keys = keys;
        this.inquiries = inquiries;
        this.transfers = transfers;
        this.accounts = accounts;
    }

    /** A row never changes, so finding one needs no barrier. Saying that there is none does. */
    @Override
    public CompletableFuture<Read<Stored>> transfer(Name id) {
        return inquiries.start((job, done) -> transfers.find(id, Question.Lane.QUERY, job, first -> {
            if (first.filter(stored -> stored.row() != null || stored.payment() instanceof Event.History)
                    .isPresent()) {
                done.accept(Read.of(first));
            } else {
                inquiries.afterBarrier(
                        done, () -> transfers.find(id, Question.Lane.QUERY, job, sure -> done.accept(Read.of(sure))));
            }
        }));
    }

    @Override
    public CompletableFuture<Read<Page<Row>>> decisions(long after, int limit) {
        return feed(
                after,
                limit,
                Inquiries.Moment::rows,
                through -> new RowSink.Stretch(after, through),
                shards -> shards.stream()
                        .flatMap(shard -> shard.rows().stream())
                        .sorted(Comparator.comparingLong(Change.Decided::number))
                        .map(Change.Decided::row)
                        .toList());
    }

    @Override
    public CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit) {
        return feed(
                after,
                limit,
                Inquiries.Moment::alerts,
                through -> new AlertSink.Stretch(after, through),
                shards -> shards.stream()
                        .flatMap(shard -> shard.alerts().stream())
                        .sorted(Comparator.comparingLong(Alert::number))
                        .toList());
    }

    @Override
    public CompletableFuture<Read<Page<Case>>> cases(long after, int limit) {
        return inquiries.ofShards((moment, reads, done) -> {
            if (after < 0 || after > moment.alerts()) {
                done.accept(new Read.Missing<>());
            } else {
                new CaseFeed(keys, reads, moment.alerts(), limit, page -> done.accept(new Read.Found<>(page)))
                        .gatherAfter(after);
            }
        });
    }

    @Override
    public CompletableFuture<Read<Case>> oneCase(String id, long alertsAfter) {
        return inquiries.ofShards((moment, reads, done) -> reads.ask(
                AlertSink.shardOf(keys, id),
                new AlertSink.Contents(id, alertsAfter, moment.alerts()),
                answer -> done.accept(Read.of(Optional.ofNullable(answer.found())))));
    }

    /** Reference data is never void, so it can be read as soon as it is saved. */
    @Override
    public CompletableFuture<Read<AccountView>> account(Name account) {
        return inquiries.ofShards((moment, reads, done) -> accounts.find(
                account,
                moment.lastPosition(),
                reads,
                view -> accounts.exists(
                        view,
                        moment.announcedThrough(),
                        reads,
                        exists -> done.accept(exists ? new Read.Found<>(view) : new Read.Missing<>()))));
    }

    @Override
    public CompletableFuture<Read<Totals>> totals() {
        return inquiries.ofLedger(ledger -> {
            var owed = ledger.owed();
            return new Totals(owed.liveTransfers(), owed.rows(), owed.alerts(), owed.size());
        });
    }

    @Override
    public CompletableFuture<Read<Long>> announcedThrough() {
        return inquiries.ofLedger(Ledger::announcedThrough);
    }

    @Override
    public CompletableFuture<Read<Policy>> policy() {
        return inquiries.ofLedger(Ledger::policy);
    }

    @Override
    public CompletableFuture<Read<List<Grant>>> grants() {
        return inquiries.ofLedger(Ledger::grants);
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> loadedChunks(String fileDigest) {
        return inquiries.ofLedger(ledger -> ledger.chunksOf(fileDigest));
    }

    private <T, A> CompletableFuture<Read<Page<T>>> feed(
            long after,
            int limit,
            ToLongFunction<Inquiries.Moment> length,
            Function<Long, Question<A>> stretchThrough,
            Function<List<A>, List<T>> merge) {
        return inquiries.ofShards((moment, reads, done) -> {
            long end = length.applyAsLong(moment);
            if (after < 0 || after > end) {
                done.accept(new Read.Missing<>());
                return;
            }
            long through = Math.min(end, after + limit);
            reads.askEveryShard(through == after ? 0 : keys.shards(), stretchThrough.apply(through), shards -> {
                var items = merge.apply(shards);
                Invariant.check(items.size() == through - after, "the shards hold every item of a feed", through);
                done.accept(new Read.Found<>(new Page<>(items, through)));
            });
        });
    }
}
