package ringwatch.serve.backtest;

import java.util.Currency;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.reads.Router;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** Takes the steps of backtests, a few at a time. Its state is owned by the background loop. */
public final class Backtester implements Backtests {
    private static final int MAX_OPEN_STEPS = 2;

    private record Present(Notice notice, Rules rules, Policy policy) {}

    private final Inquiries inquiries;
    private final Router router;
    private final SavedTransfers archive;
    private final Workshop workshop;
    private int openSteps;

    /** The router is the background loop's. */
    public Backtester(
            Keys keys,
            Edges edges,
            Facts facts,
            Copies copies,
            Inquiries inquiries,
            Router router,
            HeapAccount heap,
            IntSupplier format) {
        this.inquiries = inquiries;
        this.router = router;
        this.archive = new SavedTransfers(keys, facts);
        this.workshop =
                new Workshop(router, notice -> new Workbench(keys, edges, facts, copies, router, notice, heap, format));
    }

    public void serve(Answers answers) {
        archive.serve(answers);
        workshop.serve(answers);
    }

    @Override
    public CompletableFuture<Read<Result>> step(long[] positions, Event.RulesChanged change, Currency currency) {
        return inquiries
                .ofLedger(ledger -> new Present(
                        new Notice(ledger.index(), ledger.announcedThrough()),
                        ledger.policy().rules().completed(currency),
                        ledger.policy()))
                .thenComposeAsync(
                        read -> switch (read) {
                            case Read.Found<Present>(var present) -> begin(present, positions, change);
                            case Read.Missing<Present> _ -> CompletableFuture.completedFuture(new Read.Missing<>());
                            case Read.Unavailable<Present>(var cause) -> unavailable(cause);
                        },
                        router.loop());
    }

    private CompletableFuture<Read<Result>> begin(Present present, long[] positions, Event.RulesChanged change) {
        long highest = positions[positions.length - 1];
        if (highest > present.notice.through()) {
            return CompletableFuture.completedFuture(new Read.Missing<>());
        } else if (openSteps == MAX_OPEN_STEPS) {
            return unavailable("This node is busy with other steps of a backtest");
        }
        var bench = workshop.benchFor(highest, present.notice);
        if (bench.isEmpty()) {
            return unavailable(Workshop.NO_ROOM);
        }
        openSteps++;
        var result = new CompletableFuture<Read<Result>>();
        var tried = present.rules.after(change, present.rules.version());
        new Step(router, present.notice, bench.get(), present.rules, tried, read -> {
                    openSteps--;
                    result.complete(read);
                })
                .start(archive, positions, present.policy);
        return result;
    }

    private static CompletableFuture<Read<Result>> unavailable(String cause) {
        return CompletableFuture.completedFuture(new Read.Unavailable<>(cause));
    }
}
