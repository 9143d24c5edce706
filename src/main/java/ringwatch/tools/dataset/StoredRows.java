package ringwatch.tools.dataset;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;

/** Asks a cluster about rows of which its memory of chunks does not tell whether they were saved. */
final class StoredRows {
    private static final int AT_ONCE = 64;
    private static final int NOT_FOUND = 404;
    private static final int ONLY_IN_ANOTHER_CASE = 409;

    enum State {
        SAVED,
        /** So saving it now undoes nothing, and brings nothing back. */
        NEVER_SAVED,
        ID_TAKEN,
        /** It is not in force: it was never saved, or was changed, removed or forgotten since. */
        UNKNOWN
    }

    /** All that makes two transfers one payment. The time is empty for one that is yet to be stamped. */
    record Payment(String payer, String payee, long amountMinor, String time) {
        static Payment of(Transfer row) {
            return new Payment(
                    row.payer().toString(),
                    row.payee().toString(),
                    row.amountMinor(),
                    row.stamped() ? "" : Times.format(row.timeMicros()));
        }

        static Payment of(JsonNode stored) {
            return new Payment(
                    stored.required("payer").asString(),
                    stored.required("payee").asString(),
                    new BigDecimal(stored.required("amount").asString())
                            .unscaledValue()
                            .longValue(),
                    stored.required("time").asString());
        }

        Payment withoutTime() {
            return new Payment(payer, payee, amountMinor, "");
        }
    }

    private final RingwatchClient client;
    private final Semaphore lookups = new Semaphore(AT_ONCE);

    StoredRows(RingwatchClient client) {
        this.client = client;
    }

    /** Looks up the transfers that were sent under a digest. They go as a chunk that is saved already, so none is saved. */
    synchronized ChunkLoader.Loaded confirm(List<Event> events, SavedChunks saved) {
        if (events.isEmpty() || !(events.getFirst() instanceof Event.History)) {
            return ChunkLoader.Loaded.notSent(true);
        }
        var call = ChunkLoader.put(
                saved, saved.numbers().last(), "", Codec.of(ImportChunk.class).encode(new ImportChunk(events)));
        return ChunkLoader.Loaded.of(client.call(call).join(), true);
    }

    /** Threads take turns, so that the look-ups crowd out no reader. */
    synchronized List<State> of(List<Event> events) {
        var states = events.stream()
                .gather(Gatherers.windowFixed(AT_ONCE))
                .flatMap(some -> some.stream().map(this::ask).toList().stream().map(CompletableFuture::join))
                .toList();
        if (states.contains(State.UNKNOWN)) {
            return withRowsInForce(events, states);
        }
        // Asked last, so that it covers what was forgotten meanwhile.
        if (!states.contains(State.NEVER_SAVED) || !(events.getFirst() instanceof Event.History) || !hasForgotten()) {
            return states;
        }
        return states.stream()
                .map(state -> state == State.NEVER_SAVED ? State.UNKNOWN : state)
                .toList();
    }

    /** Those whose ids are stored with the same accounts, amount and time. Threads share one bound, so short lists overlap. */
    Set<Transfer> samePayments(List<Transfer> transfers) {
        return transfers.stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE, transfer -> Optional.of(transfer).filter(it -> isSamePayment(it, lookUp(it.id())))))
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
    }

    List<Optional<Payment>> paymentsUnder(List<Name> ids) {
        return ids.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, this::lookUp))
                .map(reply -> Optional.of(reply)
                        .filter(it -> !isAbsent(it))
                        .map(it -> Payment.of(it.orThrow().json())))
                .toList();
    }

    private Reply lookUp(Name id) {
        lookups.acquireUninterruptibly();
        try {
            return client.transfer(id.toString()).join();
        } finally {
            lookups.release();
        }
    }

    /** For reference data, of which a read of an account does not show all. */
    private List<State> withRowsInForce(List<Event> events, List<State> states) {
        var notInForce = StaleRows.notInForce(client).among(events).join();
        return IntStream.range(0, states.size())
                .mapToObj(i -> notInForce.contains(i) ? states.get(i) : State.SAVED)
                .toList();
    }

    private boolean hasForgotten() {
        var retention = client.get("/v1/retention").join().orThrow().json();
        return retention.required("records_forgotten_through").asLong() > 0;
    }

    private CompletableFuture<State> ask(Event event) {
        return switch (event) {
            case Event.History(var transfer) ->
                client.transfer(transfer.id().toString()).thenApply(reply -> stateOf(transfer, reply));
            case Event.Account row -> account(row.account()).thenApply(reply -> stateOf(row, reply));
            case Event.Flagged flag
            when flag.flag() != Flag.EXEMPT_IDENTIFIER ->
                account(flag.subject()).thenApply(reply -> stateOf(flag, reply));
            case Event.Live _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> CompletableFuture.completedFuture(State.UNKNOWN);
        };
    }

    private CompletableFuture<Reply> account(Name account) {
        return client.get("/v1/accounts/" + Call.encode(account.toString()));
    }

    private static State stateOf(Transfer transfer, Reply reply) {
        if (isAbsent(reply)) {
            return State.NEVER_SAVED;
        }
        return isSamePayment(transfer, reply) && has(reply.json(), "payee_country", transfer.payeeCountry())
                ? State.SAVED
                : State.ID_TAKEN;
    }

    private static boolean isAbsent(Reply transfer) {
        return transfer.status() == NOT_FOUND || transfer.status() == ONLY_IN_ANOTHER_CASE;
    }

    private static boolean isSamePayment(Transfer transfer, Reply reply) {
        if (isAbsent(reply)) {
            return false;
        }
        var stored = reply.orThrow().json();
        return hasAccount(stored, "payer", transfer.payer())
                && hasAccount(stored, "payee", transfer.payee())
                && has(stored, "time", Times.format(transfer.timeMicros()))
                && Payment.of(stored).amountMinor == transfer.amountMinor();
    }

    private static State stateOf(Event.Account row, Reply reply) {
        if (reply.status() == NOT_FOUND) {
            return State.NEVER_SAVED;
        }
        var stored = reply.orThrow().json();
        if (has(stored, "customer", row.customer())
                && has(stored, "bank", row.bank())
                && has(stored, "country", row.country())) {
            return State.SAVED;
        }
        return State.UNKNOWN;
    }

    private static State stateOf(Event.Flagged flag, Reply reply) {
        var label = flag.flag().label();
        boolean isSet = reply.status() != NOT_FOUND
                && reply.orThrow()
                        .json()
                        .required("flags")
                        .valueStream()
                        .anyMatch(set -> set.asString().equals(label));
        return isSet == flag.remove() ? State.UNKNOWN : State.SAVED;
    }

    /** The cluster saves an account under its former name if it knows that one. */
    private static boolean hasAccount(JsonNode stored, String field, Name account) {
        return has(stored, field, account)
                || has(stored, field, Accounts.formerName(account).orElse(account));
    }

    private static boolean has(JsonNode stored, String field, @Nullable Object value) {
        return Objects.equals(
                stored.hasNonNull(field) ? stored.get(field).asString() : null, Objects.toString(value, null));
    }
}
