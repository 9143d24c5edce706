package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/**
 * A node's answers by bank: what waits, what became of it, and what a bank may do and hear about its own accounts. Any thread may call.
 * A long one is a series of queries, so that each ends in time and others get their turns.
 */
public final class BankWork {
    private final Readers readers;
    private final Inquiries inquiries;
    private final Casework casework;
    private final LongReads longReads = new LongReads();

    BankWork(Readers readers, Inquiries inquiries, Casework casework) {
        this.readers = readers;
        this.inquiries = inquiries;
        this.casework = casework;
    }

    /** A page of the strong alerts on one bank's accounts. Its cursors are those of the feed of alerts. */
    public CompletableFuture<Read<Results.Page<BankAlerts.Item>>> alerts(String bank, long after, int limit) {
        var timeIsUp = inquiries.timeToWrapUp();
        return inquiries.unlessAlertsAreForgotten(
                after,
                inquiries.ofShards(
                        ledger -> BankAlerts.arrivalsAt(bank, ledger.format()),
                        wanted -> (moment, reads, done) ->
                                readers.bankAlerts.page(reads, bank, wanted, after, limit, moment, timeIsUp, done)));
    }

    /** The feed of alerts without the weak ones, and with the same cursors. */
    public CompletableFuture<Read<Results.Page<Alert>>> strongAlerts(long after, int limit) {
        return inquiries.unlessAlertsAreForgotten(
                after,
                inquiries.ofShards(
                        ledger -> BankAlerts.arrivalsAt(BankAlerts.NO_BANK, ledger.format()),
                        wanted -> (moment, reads, done) ->
                                readers.bankAlerts.strong(reads, wanted, after, limit, moment, done)));
    }

    /** A page of one bank's waiting transfers, or of all if its name is empty. Nodes know its question from format 6 on. */
    public CompletableFuture<Read<Results.Page<StoredTransfer>>> waiting(
            String bank, long after, int limit, BooleanSupplier goesOn) {
        return Waiting.firstPage(
                after,
                goesOn,
                from -> from == after ? search(bank, from, limit) : longReads.inTurn(() -> search(bank, from, limit)));
    }

    private CompletableFuture<Read<Waiting.Stretch>> search(String bank, long after, int limit) {
        var timeIsUp = inquiries.timeToWrapUp();
        return inquiries.<Long, Waiting.Stretch>ofShards(
                ledger -> ledger.savedBefore(6),
                oldThrough -> (moment, reads, done) -> readers.waiting.search(
                        reads, new Waiting.Query(bank, oldThrough, moment, timeIsUp), after, limit, done));
    }

    /** Tells whether it has counted all before it was stopped. It counts on the query loop. */
    public CompletableFuture<Read<Boolean>> count(
            Census.Scope scope, BooleanSupplier goesOn, Consumer<Census.Item> count) {
        Supplier<CompletableFuture<Read<List<Census.Scan>>>> first = () -> inquiries.<Long, List<Census.Scan>>ofShards(
                ledger -> ledger.savedBefore(6),
                oldThrough -> (moment, reads, done) -> Census.ask(
                        reads, readers.census.firstRound(scope, oldThrough, moment), count, Read.found(done)));
        // The overview counts what waits, and must not queue behind reports.
        return Read.after(
                scope.onlyWaiting() ? first.get() : longReads.inTurn(first), round -> countOn(round, goesOn, count));
    }

    private CompletableFuture<Read<Boolean>> countOn(
            List<Census.Scan> round, BooleanSupplier goesOn, Consumer<Census.Item> count) {
        return round.isEmpty() || !goesOn.getAsBoolean()
                ? completedFuture(new Read.Found<>(round.isEmpty()))
                : Read.after(
                        longReads.inTurn(() -> inquiries.<List<Census.Scan>>ofShards(
                                (_, reads, done) -> Census.ask(reads, round, count, Read.found(done)))),
                        next -> countOn(next, goesOn, count));
    }

    public CompletableFuture<Read<AccountBanks>> banksOf(List<Name> accounts) {
        return inquiries.ofShards((moment, reads, done) ->
                AccountBanks.read(readers.archive.keys, reads, accounts, moment.lastPosition(), Read.found(done)));
    }

    public CompletableFuture<Read<BankFlags>> flagsOpenTo(String bank, List<Name> accounts) {
        return inquiries.ofShards((moment, reads, done) ->
                BankFlags.read(readers.archive.keys, reads, bank, accounts, moment, Read.found(done)));
    }

    /** What a report of a transfer tells the banks at which its money rests. */
    public CompletableFuture<Read<List<Alert.Arrival>>> arrivalsOf(TransferFile reported) {
        return Read.after(
                casework.trace(reported, Trace.USUAL_HOPS, Trace.USUAL_WINDOW.toNanos() / 1000),
                trace -> Read.after(
                        banksOf(trace.resting().stream()
                                .map(Trace.Rest::account)
                                .toList()),
                        banks -> completedFuture(new Read.Found<>(BankAlerts.arrivalsOf(reported, trace, banks)))));
    }
}
