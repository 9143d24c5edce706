package ringwatch.serve.api;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Inferences;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.pipeline.ingest.EarlierReadings;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
import ringwatch.serve.iso.Relayed;
import ringwatch.serve.iso.Transaction;
import ringwatch.serve.query.Read;

/**
 * Reads one request's transfers. One with a value that an earlier release took and that is now refused, such as the country
 * {@code UK}, may be the resend of a transfer that stands. Then it must get its row, and not a 400, which says "not saved".
 */
final class OldResends {
    /** Of one request, so that bad input cannot crowd out the readers. */
    private static final int LOOKUPS_AT_ONCE = 100;

    /** With the value that stands for it in the batch. */
    private record Doubt(Transfer value, EarlierReadings readings) {}

    private final EventParser parser;
    private final String idPrefix;
    private final boolean mayHaveAny;

    /** False while a node of 0.2.0 may get the resend, which would read it otherwise. */
    private final boolean infers;

    private final List<Doubt> doubts = new ArrayList<>();
    private Map<Transfer, Problem> faults = Map.of();

    OldResends(EventParser parser, String idPrefix, boolean mayHaveAny, boolean infers) {
        this.infers = infers;
        this.mayHaveAny = mayHaveAny;
        this.parser = parser;
        this.idPrefix = idPrefix;
    }

    Transfer parse(Fields line) {
        var row = Relayed.orItself(line);
        try {
            var transfer = identified(row, parser.transfer(row, idPrefix));
            return infers ? Inferences.addTo(row, transfer) : transfer;
        } catch (BadInput refusal) {
            if (!mayHaveAny) {
                throw refusal;
            }
            var transfer =
                    identified(row, parser.transferWithAnyNames(row, idPrefix).orElseThrow(() -> refusal));
            var inFormat4 = parser.transferOfFormat4(row, idPrefix).map(it -> asWritten(identified(row, it)));
            doubts.add(new Doubt(transfer, new EarlierReadings(asWritten(transfer), inFormat4)));
            faults = faults.isEmpty() ? new IdentityHashMap<>() : faults;
            faults.put(transfer, new Problem(400, String.valueOf(refusal.getMessage())));
            return transfer;
        }
    }

    /** An earlier release saved it under its id as that was written. */
    private static Transfer asWritten(Transfer transfer) {
        return transfer.under(transfer.asRead().otherIds().stream().findFirst().orElse(transfer.id()));
    }

    private Transfer identified(Fields row, Transfer parsed) {
        if (row instanceof Transaction transaction) {
            return transaction.identify(parsed, parser, idPrefix);
        }
        var spellings = Uuids.inSmallLettersIfNot(parsed.id())
                .map(uetr -> List.of(parsed.id(), uetr))
                .orElse(List.of());
        boolean mayBeMisread = mayHaveAny && row.qualifiers().hasZone(); // Earlier releases ignored the zone.
        if (spellings.isEmpty() && !mayBeMisread) {
            return parsed;
        }
        var misread = mayBeMisread ? parser.transferWithAnyNames(row, idPrefix).orElse(null) : null;
        return parsed.with(
                parsed.print(), new Reading(parsed.asRead().resendTime(), false, false, misread, spellings, List.of()));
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
        if (faults.isEmpty()) {
            return submit.apply(batch.values());
        }
        var submitted = submit.apply(batch.values().stream()
                .filter(value -> !faults.containsKey(value))
                .toList());
        var resends = new IdentityHashMap<Transfer, Outcome>();
        return submitted.thenCombineAsync(
                lookUp(doubts, call, service, resends),
                (outcomes, _) -> {
                    resends.keySet().forEach(faults::remove);
                    batch.refuse(faults);
                    var next = outcomes.iterator();
                    return batch.values().stream()
                            .map(value -> requireNonNullElseGet(resends.get(value), next::next))
                            .toList();
                },
                call.executor());
    }

    /** Notes an outcome for each that may be a resend. Once a look-up has failed, the rest are refused for now. */
    private static CompletableFuture<Boolean> lookUp(
            List<Doubt> left, Call call, Service service, Map<Transfer, Outcome> resends) {
        var some = left.subList(0, Math.min(left.size(), LOOKUPS_AT_ONCE));
        var rest = left.subList(some.size(), left.size());
        var reads =
                some.stream().map(doubt -> asResend(service, doubt.readings)).toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .thenComposeAsync(
                        _ -> {
                            for (int i = 0; i < some.size(); i++) {
                                var value = some.get(i).value;
                                reads.get(i).join().ifPresent(outcome -> resends.put(value, outcome));
                            }
                            var failure = reads.stream()
                                    .flatMap(read -> read.join().stream())
                                    .filter(Outcome.Refused.class::isInstance)
                                    .findAny();
                            failure.ifPresent(refused -> rest.forEach(doubt -> resends.put(doubt.value, refused)));
                            return rest.isEmpty() || failure.isPresent()
                                    ? completedFuture(true)
                                    : lookUp(rest, call, service, resends);
                        },
                        call.executor());
    }

    /** Empty if it is none. */
    private static CompletableFuture<Optional<Outcome>> asResend(Service service, EarlierReadings again) {
        return service.results().transfer(again.beforeFormat4().id()).thenCompose(read -> switch (read) {
            case Read.Found<StoredTransfer>(var first) ->
                service.intake()
                        .answerResend(again, first)
                        .thenApply(outcome -> Optional.of(outcome).filter(it -> !(it instanceof Outcome.Conflict)));
            case Read.Missing<StoredTransfer> _ -> completedFuture(Optional.empty());
            case Read.Unavailable<StoredTransfer>(String cause) ->
                completedFuture(
                        Optional.of(new Outcome.Refused("whether this is a resend cannot be told now. " + cause)));
        });
    }
}
