package ringwatch.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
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

/**
 * Leads to an account that is stored under its {@linkplain Accounts#formerName former name}, so that it keeps its transfers
 * and flags. What is stored does not tell its bank, so it cannot be renamed.
 *
 * <p>The former name counts if an earlier release stored something under it, and nothing is stored under today's.
 * A retention can change that, so a resend takes the names of the transfer that is stored under its id.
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
        return resolve(
                call, Stream.of(account), Stream.of(), Problem::unavailable, stored -> next.apply(stored.of(account)));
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
                transfers.stream(),
                Problem::refused,
                stored -> next.apply(transfers.stream().map(stored::of).toList()));
    }

    /** Goes on with history and reference data as they are to be saved, or fails with 429. */
    <R> CompletionStage<R> ofEvents(Call call, List<Event> events, Function<List<Event>, CompletionStage<R>> next) {
        if (!mayHaveAny) {
            return next.apply(events);
        }
        return resolve(
                call,
                events.stream().flatMap(FormerNames::accountsOf),
                events.stream()
                        .flatMap(event ->
                                event instanceof Event.History(var transfer) ? Stream.of(transfer) : Stream.of()),
                Problem::refused,
                stored -> next.apply(events.stream().map(stored::of).toList()));
    }

    private <R> CompletionStage<R> resolve(
            Call call,
            Stream<Name> accounts,
            Stream<Transfer> transfers,
            Function<String, Problem> failure,
            Function<Stored, CompletionStage<R>> next) {
        var stored = new Stored(failure);
        var lookUps = Stream.<Supplier<CompletableFuture<Void>>>concat(
                        accounts.filter(this::isDoubtful).distinct().map(account -> () -> stored.lookUp(account)),
                        transfers
                                .filter(transfer -> accountsOf(transfer).anyMatch(this::isDoubtful))
                                .map(transfer -> () -> stored.lookUp(transfer)))
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .toList();
        if (lookUps.isEmpty()) {
            return next.apply(stored);
        }
        var done = CompletableFuture.<Void>completedFuture(null);
        for (var some : lookUps) {
            done = done.thenComposeAsync(
                    _ -> CompletableFuture.allOf(
                            some.stream().map(Supplier::get).toArray(CompletableFuture[]::new)),
                    call.executor());
        }
        return done.thenComposeAsync(_ -> next.apply(stored), call.executor());
    }

    private boolean isDoubtful(Name account) {
        return mayHaveAny && Accounts.formerName(account).isPresent();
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

    /** What one request's look-ups have found. */
    private final class Stored {
        private final Function<String, Problem> failure;
        private final Map<Name, Name> formerNames = new ConcurrentHashMap<>();
        private final Map<Name, Transfer> firsts = new ConcurrentHashMap<>();

        Stored(Function<String, Problem> failure) {
            this.failure = failure;
        }

        CompletableFuture<Void> lookUp(Name account) {
            var former = Accounts.formerName(account).orElseThrow();
            return found(service.results().formerAccount(former))
                    .thenAcceptBoth(found(service.results().account(account)), (old, own) -> {
                        if (old.isPresent() && own.isEmpty()) {
                            formerNames.put(account, former);
                        }
                    });
        }

        CompletableFuture<Void> lookUp(Transfer transfer) {
            return found(service.results().transfer(transfer.id()))
                    .thenAccept(first -> first.ifPresent(
                            it -> firsts.put(transfer.id(), it.payment().transfer())));
        }

        Name of(Name account) {
            return formerNames.getOrDefault(account, account);
        }

        Transfer of(Transfer transfer) {
            var first = firsts.get(transfer.id());
            return first == null
                    ? transfer.between(of(transfer.payer()), of(transfer.payee()))
                    : transfer.between(like(first.payer(), transfer.payer()), like(first.payee(), transfer.payee()));
        }

        Event of(Event event) {
            return switch (event) {
                case Event.History(var transfer) -> new Event.History(of(transfer));
                case Event.Account row ->
                    new Event.Account(of(row.account()), row.customer(), row.bank(), row.country());
                case Event.Flagged row -> new Event.Flagged(of(row.subject()), row.flag(), row.remove());
                default -> event;
            };
        }

        /** Another transfer with the id can be forgotten before this one is saved, so its other names decide nothing. */
        private Name like(Name stored, Name given) {
            return stored.equals(given) || Accounts.formerName(given).equals(Optional.of(stored)) ? stored : of(given);
        }

        private <T> CompletableFuture<Optional<T>> found(CompletableFuture<Read<T>> query) {
            return query.thenApply(read -> switch (read) {
                case Read.Found<T>(T value) -> Optional.of(value);
                case Read.Missing<T> _ -> Optional.empty();
                case Read.Unavailable<T>(String cause) -> throw failure.apply(cause);
            });
        }
    }
}
