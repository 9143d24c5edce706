package ringwatch.serve.api;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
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
 * Reads one request's transfers. One with a value that an earlier release took and that is now refused, such as the country
 * {@code UK}, may be the resend of a transfer that stands. Then it must get its row, and not a 400, which says "not saved".
 */
final class OldResends {
    /** Further such rows of a request are refused unseen, so that bad input cannot crowd out the readers. */
    private static final int MAX_LOOKUPS = 100;

    private final EventParser parser;
    private final String idPrefix;
    private final int maxLookups;
    private Map<Transfer, Problem> faults = Map.of();

    OldResends(EventParser parser, String idPrefix, boolean mayHaveAny) {
        this.maxLookups = mayHaveAny ? MAX_LOOKUPS : 0;
        this.parser = parser;
        this.idPrefix = idPrefix;
    }

    Transfer parse(Fields line) {
        var row = Relayed.orItself(line);
        try {
            return identified(row, parser.transfer(row, idPrefix));
        } catch (BadInput refusal) {
            if (faults.size() == maxLookups) {
                throw refusal;
            }
            var transfer =
                    identified(row, parser.transferWithAnyNames(row, idPrefix).orElseThrow(() -> refusal));
            faults = faults.isEmpty() ? new IdentityHashMap<>() : faults;
            faults.put(transfer, new Problem(400, String.valueOf(refusal.getMessage())));
            return transfer;
        }
    }

    private Transfer identified(Fields row, Transfer parsed) {
        if (row instanceof Transaction transaction) {
            return transaction.identify(parsed, parser, idPrefix);
        }
        var spellings = Uuids.inSmallLettersIfNot(parsed.id())
                .map(uetr -> List.of(parsed.id(), uetr))
                .orElse(List.of());
        boolean mayBeMisread = maxLookups > 0 && row.qualifiers().hasZone(); // Earlier releases ignored the zone.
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
        var reads = new IdentityHashMap<Transfer, CompletableFuture<Read<Outcome>>>();
        faults.keySet().forEach(transfer -> reads.put(transfer, asResend(service, transfer)));
        var all = CompletableFuture.allOf(reads.values().toArray(CompletableFuture[]::new));
        return submitted.thenCombineAsync(
                all,
                (outcomes, _) -> {
                    var resends = new IdentityHashMap<Transfer, Outcome>();
                    reads.forEach((transfer, read) -> judge(transfer, read.join(), resends));
                    batch.refuse(faults);
                    var next = outcomes.iterator();
                    return batch.values().stream()
                            .map(value -> requireNonNullElseGet(resends.get(value), next::next))
                            .toList();
                },
                call.executor());
    }

    /** An earlier release saved it under its id as that was written. It is missing unless that one may be this payment. */
    private static CompletableFuture<Read<Outcome>> asResend(Service service, Transfer transfer) {
        var again =
                transfer.under(transfer.asRead().otherIds().stream().findFirst().orElse(transfer.id()));
        return service.results().transfer(again.id()).thenCompose(read -> switch (read) {
            case Read.Found<StoredTransfer>(var first) -> asResendOf(first, service, again);
            case Read.Missing<StoredTransfer> _ -> completedFuture(new Read.Missing<>());
            case Read.Unavailable<StoredTransfer>(String cause) -> completedFuture(new Read.Unavailable<>(cause));
        });
    }

    private static CompletableFuture<Read<Outcome>> asResendOf(StoredTransfer first, Service service, Transfer again) {
        var match = first.payment() instanceof Event.Live(var saved)
                ? EarlierTransfers.match(again, saved).unlessTimesDiffer(again, saved)
                : Match.OTHER;
        return match == Match.OTHER
                ? completedFuture(new Read.Missing<>())
                : service.intake().answerResend(again, match, first).thenApply(Read.Found::new);
    }

    private void judge(Transfer transfer, Read<Outcome> read, Map<Transfer, Outcome> resends) {
        if (read instanceof Read.Found<Outcome>(var outcome)) {
            faults.remove(transfer);
            resends.put(transfer, outcome);
        } else if (read instanceof Read.Unavailable<Outcome>(String cause)) {
            faults.put(transfer, Problem.refused("whether this is a resend cannot be told now. " + cause));
        }
    }
}
