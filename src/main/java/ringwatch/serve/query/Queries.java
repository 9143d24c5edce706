package ringwatch.serve.query;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Alert;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Row;
import ringwatch.base.model.SenderView;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.AccountQuestions;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.TransferLookup;
import ringwatch.store.AccountView;
import ringwatch.store.reference.RowHistory;

/** Answers the API's reads. */
public final class Queries implements Results {
    private final Keys keys;
    private final Inquiries inquiries;
    private final Feeds feeds;
    private final TransferLookup transfers;
    private final AccountLookup accounts;
    private final Imports imports;
    private final ConflictQueries conflicts;

    public Queries(
            Keys keys, Inquiries inquiries, TransferLookup transfers, AccountLookup accounts, RowHistory history) {
        this.imports = new ImportQueries(history, inquiries);
        this.conflicts = new ConflictQueries(history, inquiries);
        this.keys = keys;
        this.inquiries = inquiries;
        this.feeds = new Feeds(keys, inquiries);
        this.transfers = transfers;
        this.accounts = accounts;
    }

    /** A row never changes, so finding one needs no barrier unless it can be forgotten. Saying that there is none does. */
    @Override
    public CompletableFuture<Read<StoredTransfer>> transfer(Name id) {
        return inquiries.start((job, done) -> transfers.find(id, Question.Lane.QUERY, job, first -> {
            if (!transfers.canForget()
                    && first.filter(stored -> stored.row() != null || stored.payment() instanceof Event.History)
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
        return feeds.decisions(after, limit);
    }

    @Override
    public CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit) {
        return feeds.alerts(after, limit);
    }

    @Override
    public CompletableFuture<Read<Page<StoredCase>>> cases(long after, long through, int limit) {
        return feeds.cases(after, through, limit);
    }

    @Override
    public CompletableFuture<Read<OpenedPage>> openedCases(long after, int limit) {
        return new OpenedCaseFeed(keys, after, limit).read(inquiries);
    }

    @Override
    public CompletableFuture<Read<StoredCase>> oneCase(String id, long alertsAfter) {
        return inquiries.ofShards((moment, reads, done) -> reads.ask(
                AlertSink.shardOf(keys, id),
                new AlertSink.Contents(id, alertsAfter, moment.alerts(), MAX_PAGE),
                answer -> done.accept(Read.of(Optional.ofNullable(answer.found())))));
    }

    /** Reference data is never void, so it can be read as soon as it is saved. */
    @Override
    public CompletableFuture<Read<AccountView>> account(Name account) {
        return inquiries.ofShards(accountThrough(account, Long.MAX_VALUE));
    }

    /** Once transfers are forgotten, those that have used the name since may be all that is left of it. */
    @Override
    public CompletableFuture<Read<AccountView>> formerAccount(Name account) {
        return inquiries.<Long, AccountView>ofShards(
                ledger -> ledger.savedBefore(3) == 0 || ledger.policy().cutoff().equals(Cutoff.NONE)
                        ? ledger.savedBefore(3)
                        : Long.MAX_VALUE,
                through -> accountThrough(account, through));
    }

    @Override
    public CompletableFuture<Read<NameHolder>> numbering(Name account) {
        return inquiries.ofShards((moment, reads, done) -> reads.ask(
                keys.shard(account),
                new AccountQuestions.NumberingOf(account, moment.lastPosition(), Question.Lane.QUERY),
                holder -> done.accept(new Read.Found<>(holder))));
    }

    private Inquiries.OfShards<AccountView> accountThrough(Name account, long through) {
        return (moment, reads, done) -> accounts.find(
                account,
                Math.min(through, moment.lastPosition()),
                reads,
                view -> accounts.exists(
                        view,
                        Math.min(through, moment.announcedThrough()),
                        reads,
                        exists -> done.accept(exists ? new Read.Found<>(view) : new Read.Missing<>())));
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
    public CompletableFuture<Read<List<ApprovalRequest>>> waiting() {
        return inquiries.ofLedger(now -> now.approvals().waitingAbove(0).toList());
    }

    @Override
    public CompletableFuture<Read<Long>> endOfLog() {
        return inquiries.ofLedger(Ledger::lastPosition);
    }

    @Override
    public CompletableFuture<Read<Conflicts>> conflicts(List<Event> events, SenderView view) {
        return conflicts.find(events, view);
    }

    @Override
    public Imports imports() {
        return imports;
    }
}
