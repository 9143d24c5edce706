package ringwatch.serve.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.Accounts;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.store.AccountView;

/**
 * Leads to an account that is stored under its {@linkplain Accounts#formerName former name}, so that it keeps its transfers
 * and flags. What is stored does not tell its bank, so it cannot be renamed.
 *
 * <p>The former name counts if an earlier release stored something under it, and nothing is stored under today's.
 */
final class FormerNames {
    private static final int LOOKUPS_AT_ONCE = 256;

    private final Service service;
    private final boolean mayHaveAny;

    FormerNames(ClusterConfig config, Service service) {
        this.service = service;
        this.mayHaveAny = config.mayHaveOldNames();
    }

    /** Whether an earlier release may have stored anything in this cluster. */
    boolean mayHaveAny() {
        return mayHaveAny;
    }

    /** Goes on with the account's stored name, or fails with 503. */
    <R> CompletionStage<R> ofAccount(Call call, Name account, Function<Name, CompletionStage<R>> next) {
        return resolve(call, Stream.of(account), Problem::unavailable, stored -> next.apply(stored.apply(account)));
    }

    /** Goes on with the transfers as they are to be saved, or fails with 429. */
    <R> CompletionStage<R> ofTransfers(
            Call call, List<Transfer> transfers, Function<List<Transfer>, CompletionStage<R>> next) {
        if (!mayHaveAny) {
            return next.apply(transfers);
        }
        return resolve(
                call,
                transfers.stream().flatMap(FormerNames::accountsOf),
                Problem::refused,
                stored -> next.apply(transfers.stream()
                        .map(transfer -> renamed(transfer, stored))
                        .toList()));
    }

    /** Goes on with history and reference data as they are to be saved, or fails with 429. */
    <R> CompletionStage<R> ofEvents(Call call, List<Event> events, Function<List<Event>, CompletionStage<R>> next) {
        if (!mayHaveAny) {
            return next.apply(events);
        }
        return resolve(
                call,
                events.stream().flatMap(FormerNames::accountsOf),
                Problem::refused,
                stored -> next.apply(
                        events.stream().map(event -> renamed(event, stored)).toList()));
    }

    private <R> CompletionStage<R> resolve(
            Call call,
            Stream<Name> accounts,
            Function<String, Problem> failure,
            Function<UnaryOperator<Name>, CompletionStage<R>> next) {
        var doubtful = accounts.filter(
                        account -> mayHaveAny && Accounts.formerName(account).isPresent())
                .distinct()
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .toList();
        if (doubtful.isEmpty()) {
            return next.apply(UnaryOperator.identity());
        }
        var found = new ConcurrentHashMap<Name, Name>();
        var done = CompletableFuture.<Void>completedFuture(null);
        for (var some : doubtful) {
            done = done.thenComposeAsync(
                    _ -> CompletableFuture.allOf(some.stream()
                            .map(account -> lookUp(account, found, failure))
                            .toArray(CompletableFuture[]::new)),
                    call.executor());
        }
        return done.thenComposeAsync(_ -> next.apply(name -> found.getOrDefault(name, name)), call.executor());
    }

    private CompletableFuture<Void> lookUp(Name account, Map<Name, Name> found, Function<String, Problem> failure) {
        var former = Accounts.formerName(account).orElseThrow();
        var results = service.results();
        return exists(results.formerAccount(former), failure)
                .thenAcceptBoth(exists(results.account(account), failure), (hasFormer, hasOwn) -> {
                    if (hasFormer && !hasOwn) {
                        found.put(account, former);
                    }
                });
    }

    private static CompletableFuture<Boolean> exists(
            CompletableFuture<Read<AccountView>> account, Function<String, Problem> failure) {
        return account.thenApply(read -> switch (read) {
            case Read.Found<?> _ -> true;
            case Read.Missing<?> _ -> false;
            case Read.Unavailable<?>(String cause) -> throw failure.apply(cause);
        });
    }

    private static Stream<Name> accountsOf(Transfer transfer) {
        return Stream.of(transfer.payer(), transfer.payee());
    }

    private static Stream<Name> accountsOf(Event event) {
        return switch (event) {
            case Event.History(var transfer) -> accountsOf(transfer);
            case Event.Account row -> Stream.of(row.account());
            case Event.Flagged row when row.flag() != Flag.EXEMPT_IDENTIFIER -> Stream.of(row.subject());
            default -> Stream.of();
        };
    }

    private static Transfer renamed(Transfer transfer, UnaryOperator<Name> stored) {
        return transfer.between(stored.apply(transfer.payer()), stored.apply(transfer.payee()));
    }

    private static Event renamed(Event event, UnaryOperator<Name> stored) {
        return switch (event) {
            case Event.History(var transfer) -> new Event.History(renamed(transfer, stored));
            case Event.Account row ->
                new Event.Account(stored.apply(row.account()), row.customer(), row.bank(), row.country());
            case Event.Flagged row -> new Event.Flagged(stored.apply(row.subject()), row.flag(), row.remove());
            default -> event;
        };
    }
}
