package ringwatch.serve.api;

import static java.util.Objects.requireNonNullElseGet;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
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

    Transfer parse(Fields row) {
        try {
            return parser.transfer(row, idPrefix);
        } catch (BadInput refusal) {
            if (faults.size() == maxLookups) {
                throw refusal;
            }
            var transfer = parser.transferWithAnyNames(row, idPrefix).orElseThrow(() -> refusal);
            faults = faults.isEmpty() ? new IdentityHashMap<>() : faults;
            faults.put(transfer, new Problem(400, String.valueOf(refusal.getMessage())));
            return transfer;
        }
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
        var reads = new IdentityHashMap<Transfer, CompletableFuture<Read<StoredTransfer>>>();
        faults.keySet()
                .forEach(transfer -> reads.put(transfer, service.results().transfer(transfer.id())));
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

    private void judge(Transfer transfer, Read<StoredTransfer> read, Map<Transfer, Outcome> resends) {
        if (read instanceof Read.Found<StoredTransfer>(var first)
                && first.payment() instanceof Event.Live(var saved)
                && transfer.repeats(saved)) {
            var row = first.row();
            faults.remove(transfer);
            resends.put(transfer, row == null ? new Outcome.Undecided(first.position()) : new Outcome.Decided(row));
        } else if (read instanceof Read.Unavailable<StoredTransfer>(String cause)) {
            faults.put(transfer, Problem.refused("whether this is a resend cannot be told now. " + cause));
        }
    }
}
