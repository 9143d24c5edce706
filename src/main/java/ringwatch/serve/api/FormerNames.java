package ringwatch.serve.api;

import io.vertx.core.http.HttpMethod;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.store.AccountView;

/**
 * Leads to an account that is stored under its {@linkplain Accounts#formerName former name}, so that it keeps its transfers
 * and flags. What is stored does not tell its bank, so it cannot be renamed.
 *
 * <p>Accounts of several banks may have been stored under it. So an id with a bank leads there only once an admin has named
 * that bank, and until any is named, nothing is saved for the id. A resend takes the names of the transfer that is stored.
 */
final class FormerNames {
    private static final int LOOKUPS_AT_ONCE = 256;
    private static final int MAX_NAMED = 100;

    /** The releases before it took values that are now refused. */
    private static final int FORMAT_OF_READINGS = 6;

    private final Service service;
    private final boolean mayHaveAny;
    private final boolean mayPredateRelease;

    FormerNames(ClusterConfig config, Service service) {
        this.service = service;
        this.mayHaveAny = config.mayHaveOldNames();
        this.mayPredateRelease = config.firstFormat() < FORMAT_OF_READINGS || config.restoredFrom() != null;
    }

    /** Whether an earlier release may have stored anything in this cluster. */
    boolean mayHaveAny() {
        return mayHaveAny || mayPredateRelease;
    }

    /** Goes on with the account's stored name, or fails with 503. A reader is shown an account whose bank is not named yet. */
    <R> CompletionStage<R> ofAccount(Call call, Name account, Function<Name, CompletionStage<R>> next) {
        return resolve(call, Stream.of(account), Stream.of(), Problem::unavailable, stored -> {
            if (stored.bankless.contains(account) && !call.request().method().equals(HttpMethod.GET)) {
                throw refusal("id", List.of(account));
            }
            return next.apply(stored.of(account));
        });
    }

    /** Submits the transfers under their stored names, and gives an outcome for each. Fails with 429 if they cannot be looked up. */
    CompletionStage<List<Outcome>> ofTransfers(
            Call call, List<Transfer> transfers, Function<List<Transfer>, CompletionStage<List<Outcome>>> submit) {
        if (!mayHaveAny || transfers.stream().flatMap(FormerNames::accountsOf).noneMatch(this::isDoubtful)) {
            return submit.apply(transfers);
        }
        return resolve(
                call,
                transfers.stream().flatMap(FormerNames::accountsOf),
                transfers.stream(),
                Problem::refused,
                stored -> {
                    var named = transfers.stream()
                            .filter(it -> stored.refusalOf(it).isEmpty())
                            .map(stored::of);
                    return submit.apply(named.toList()).thenApply(outcomes -> {
                        var next = outcomes.iterator();
                        return transfers.stream()
                                .map(it -> stored.refusalOf(it).orElseGet(next::next))
                                .toList();
                    });
                });
    }

    /** As {@link #ofEvents}, but a row whose account's bank is not named becomes a fault, and spoils no other. */
    <R> CompletionStage<R> ofRows(Call call, RequestRows<Event> rows, Function<List<Event>, CompletionStage<R>> next) {
        return resolve(
                call,
                rows.values().stream().flatMap(FormerNames::accountsOf),
                Stream.of(),
                Problem::refused,
                stored -> {
                    var faults = new IdentityHashMap<Event, Problem>();
                    for (var row : rows.values()) {
                        stored.banklessIn(row)
                                .forEach(it -> faults.put(
                                        row,
                                        refusal(row instanceof Event.Flagged ? "subject" : "account", List.of(it))));
                    }
                    rows.refuse(faults);
                    return next.apply(rows.values().stream().map(stored::of).toList());
                });
    }

    /** Gives each row its stored name in place, and refuses none. One whose bank is not named keeps the name that it came with. */
    CompletionStage<Boolean> inRows(Call call, RequestRows<Event> rows) {
        return resolve(
                call,
                rows.values().stream().flatMap(FormerNames::accountsOf),
                Stream.of(),
                Problem::refused,
                stored -> {
                    rows.values()
                            .replaceAll(row -> stored.banklessIn(row).findAny().isPresent() ? row : stored.of(row));
                    return CompletableFuture.completedFuture(true);
                });
    }

    static Problem refusal(String field, List<Name> accounts) {
        var named = accounts.stream()
                .limit(MAX_NAMED)
                .map(it -> it + " as " + Accounts.formerName(it).orElseThrow());
        return new Problem(
                400,
                field + ": an earlier release may have stored " + named.collect(Collectors.joining(", "))
                        + ", without its bank, or that may be another bank's account. An admin must name the bank at /v1/numberings");
    }

    /** Goes on with history and reference data as they are to be saved. Fails with 400 if a bank is not named, or with 429. */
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
                stored -> {
                    var bankless = events.stream()
                            .flatMap(stored::banklessIn)
                            .distinct()
                            .toList();
                    if (!bankless.isEmpty()) {
                        throw refusal("body", bankless);
                    }
                    return next.apply(events.stream().map(stored::of).toList());
                });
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
            case Event.Live _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> Stream.of();
        };
    }

    /** What one request's look-ups have found. */
    private final class Stored {
        private final Function<String, Problem> failure;
        private final Map<Name, Name> formerNames = new ConcurrentHashMap<>();

        /** Those with a former name whose bank nobody has named. */
        private final Set<Name> bankless = ConcurrentHashMap.newKeySet();

        private final Set<Name> mules = ConcurrentHashMap.newKeySet();
        private final Map<Name, Transfer> firsts = new ConcurrentHashMap<>();

        Stored(Function<String, Problem> failure) {
            this.failure = failure;
        }

        CompletableFuture<Void> lookUp(Name account) {
            var former = Accounts.formerName(account).orElseThrow();
            var bank = NumberingParser.bankOf(account.toString());
            var old = found(service.results().formerAccount(former));
            var own = found(service.results().account(account));
            var holder = found(service.results().numbering(former));
            return CompletableFuture.allOf(old, own, holder).thenRun(() -> {
                var banks = holder.join().orElseThrow().banks();
                if (banks.contains(bank)) {
                    formerNames.put(account, former);
                } else if ((banks.isEmpty() || bank.isEmpty()) && own.join().isEmpty()) {
                    old.join().ifPresent(view -> mayBe(account, view, !bank.isEmpty()));
                }
            });
        }

        private void mayBe(Name account, AccountView old, boolean hasBank) {
            formerNames.put(account, old.account());
            if (hasBank) {
                bankless.add(account);
            }
            if (old.flags().contains(Flag.MULE)) {
                mules.add(account);
            }
        }

        /** A payment to what may be a mule is saved as one, so that it is held and an analyst sees it. */
        Optional<Outcome> refusalOf(Transfer transfer) {
            return banklessIn(new Event.History(transfer))
                    .filter(account -> account.equals(transfer.payer()) || !mules.contains(account))
                    .findFirst()
                    .map(account -> new Outcome.BankUnknown(account.equals(transfer.payee()), account));
        }

        Stream<Name> banklessIn(Event event) {
            // With an id that is taken, a transfer is not saved again under any name.
            boolean isTaken = event instanceof Event.History(var transfer) && firsts.containsKey(transfer.id());
            return isTaken ? Stream.of() : accountsOf(event).filter(bankless::contains);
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
                case Event.Live _,
                        Event.Identifier _,
                        Event.HighRisk _,
                        Event.Numbered _,
                        Event.Setting _,
                        Event.Access _,
                        Event.Handling _,
                        Event.Upkeep _ -> event;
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
