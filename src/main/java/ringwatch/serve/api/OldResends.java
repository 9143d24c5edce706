package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
import ringwatch.serve.iso.Relayed;
import ringwatch.serve.iso.Transaction;
import ringwatch.serve.query.Read;

/**
 * Reads one request's transfers. A row may be refused or read otherwise today, although an earlier release saved it, or this one
 * did under other declared names or patterns. Then it must get its row, and not a 400 or 409, which say "not saved".
 */
final class OldResends implements RequestRows.Parser<Transfer> {
    /** Of one request, so that bad input cannot crowd out the readers. */
    private static final int LOOKUPS_AT_ONCE = 100;

    private final EventParser parser;
    private final String idPrefix;
    private final boolean mayHaveAny;
    private final long namedAt;
    private final AccountPatterns patterns;

    /** The rows that may be such resends, by the values that stand for them in the batch. */
    private Map<Transfer, Fields> doubts = Map.of();

    private Map<Transfer, Problem> faults = Map.of();

    /** Takes whether an earlier release may have saved anything, and the position of the rule {@code field_names}. */
    OldResends(EventParser parser, String idPrefix, boolean mayHaveOld, long namedAt, AccountPatterns patterns) {
        this.namedAt = Math.max(namedAt, patterns.position());
        this.mayHaveAny = mayHaveOld || this.namedAt > 0;
        this.patterns = patterns;
        this.parser = parser;
        this.idPrefix = idPrefix;
    }

    @Override
    public Transfer parse(Fields line) {
        var row = Relayed.orItself(line);
        var transfer = identified(row, parser.transfer(row, idPrefix));
        patterns.require(transfer);
        if (mayHaveAny && row instanceof JsonRow json && (json.further() != null || json.has(EventParser.TIME_ZONE))) {
            doubt(transfer, row);
        } else if (row instanceof Transaction transaction
                && transaction.withoutBranchCountry().isPresent()) {
            doubt(transfer, row);
        }
        return transfer;
    }

    @Override
    public Transfer recover(Fields line, BadInput refusal) {
        if ((line instanceof JsonRow json && !json.isWhole())
                || (!mayHaveAny && Rereading.asFormat6Read(line).isEmpty())) {
            throw refusal;
        }
        var row = Relayed.orItself(line);
        var transfer = rereading(row).any().orElseThrow(() -> refusal);
        doubt(transfer, row);
        faults = faults.isEmpty() ? new IdentityHashMap<>() : faults;
        faults.put(transfer, new Problem(400, String.valueOf(refusal.getMessage())));
        return transfer;
    }

    private void doubt(Transfer value, Fields row) {
        doubts = doubts.isEmpty() ? new IdentityHashMap<>() : doubts;
        doubts.put(value, row);
    }

    private Rereading rereading(Fields row) {
        return new Rereading(
                row, each -> parser.transferWithAnyNames(each, idPrefix).map(it -> identified(each, it)));
    }

    private Transfer identified(Fields row, Transfer parsed) {
        if (row instanceof Transaction transaction) {
            return transaction.identify(parsed, parser, idPrefix);
        }
        var uetr = Uuids.inSmallLettersIfNot(parsed.id()).orElse(null);
        return uetr == null
                ? parsed
                : parsed.with(
                        parsed.print(),
                        new Reading(
                                parsed.asRead().resendTime(),
                                false,
                                false,
                                null,
                                List.of(parsed.id(), uetr),
                                List.of()));
    }

    /**
     * Gives an outcome for each value that the batch keeps. The valid ones are submitted at once, so that no look-up spends
     * their deadline. The others are never saved: each gets its first row, or becomes a fault.
     */
    CompletionStage<List<Outcome>> decide(
            Call call,
            Service service,
            RequestRows<Transfer> batch,
            Function<List<Transfer>, CompletionStage<List<Outcome>>> submit) {
        if (doubts.isEmpty()) {
            return submit.apply(batch.values());
        }
        var valid = batch.values().stream()
                .filter(value -> !faults.containsKey(value))
                .toList();
        return submit.apply(valid)
                .thenComposeAsync(
                        ofValid -> {
                            var outcomes = new IdentityHashMap<Transfer, Outcome>();
                            var unsaved = new ArrayList<>(faults.keySet());
                            for (int i = 0; i < valid.size(); i++) {
                                outcomes.put(valid.get(i), ofValid.get(i));
                                if (ofValid.get(i) instanceof Outcome.Conflict && doubts.containsKey(valid.get(i))) {
                                    unsaved.add(valid.get(i));
                                }
                            }
                            return lookUp(unsaved, call, service, outcomes).thenApply(_ -> inOrder(batch, outcomes));
                        },
                        call.executor());
    }

    private List<Outcome> inOrder(RequestRows<Transfer> batch, Map<Transfer, Outcome> outcomes) {
        if (!faults.isEmpty()) {
            outcomes.keySet().forEach(faults::remove);
            batch.refuse(faults);
        }
        return batch.values().stream()
                .map(value -> Objects.requireNonNull(outcomes.get(value)))
                .toList();
    }

    /** Notes an outcome for each that may be a resend. Once a look-up has failed, the rest are refused for now. */
    private CompletableFuture<Boolean> lookUp(
            List<Transfer> left, Call call, Service service, Map<Transfer, Outcome> outcomes) {
        if (left.isEmpty()) {
            return completedFuture(true);
        }
        var some = left.subList(0, Math.min(left.size(), LOOKUPS_AT_ONCE));
        var rest = left.subList(some.size(), left.size());
        var reads = some.stream()
                .map(value -> asResend(call, service, value, idsOf(value)))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .thenComposeAsync(
                        _ -> {
                            for (int i = 0; i < some.size(); i++) {
                                var value = some.get(i);
                                reads.get(i).join().ifPresent(outcome -> outcomes.put(value, outcome));
                            }
                            var failure = reads.stream()
                                    .flatMap(read -> read.join().stream())
                                    .filter(Outcome.Refused.class::isInstance)
                                    .findAny();
                            failure.ifPresent(refused -> rest.forEach(value -> outcomes.put(value, refused)));
                            return lookUp(failure.isPresent() ? List.of() : rest, call, service, outcomes);
                        },
                        call.executor());
    }

    /** The earliest releases saved a transfer under its id as that was written. */
    private static List<Name> idsOf(Transfer value) {
        return Stream.concat(value.asRead().otherIds().stream().limit(1), Stream.of(value.id()))
                .distinct()
                .toList();
    }

    /** Empty if it is none. */
    private CompletableFuture<Optional<Outcome>> asResend(Call call, Service service, Transfer value, List<Name> ids) {
        if (ids.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        return service.results()
                .transfer(ids.getFirst())
                .thenComposeAsync(
                        read -> switch (read) {
                            case Read.Found<StoredTransfer>(var first) -> answer(service, value, first);
                            case Read.Missing<StoredTransfer> _ ->
                                asResend(call, service, value, ids.subList(1, ids.size()));
                            case Read.Unavailable<StoredTransfer>(String cause) ->
                                completedFuture(Optional.of(
                                        new Outcome.Refused("whether this is a resend cannot be told now. " + cause)));
                        },
                        call.executor());
    }

    private CompletableFuture<Optional<Outcome>> answer(Service service, Transfer value, StoredTransfer first) {
        var readings = rereading(Objects.requireNonNull(doubts.get(value)))
                .of(first.payment().transfer(), namedAt);
        return service.intake()
                .answerResend(readings, first)
                .thenApply(outcome -> Optional.of(outcome).filter(it -> !(it instanceof Outcome.Conflict)));
    }
}
