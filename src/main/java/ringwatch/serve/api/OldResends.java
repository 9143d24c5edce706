package ringwatch.serve.api;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/**
 * Reads one request's transfers. One with a value that release 0.1.0 took and that is now refused, such as the country
 * {@code UK}, may be the resend of a transfer that stands. Then it must get its row, and not a 400, which says "not saved".
 */
final class OldResends {
    /** Further such rows of a request are refused unseen, so that bad input cannot crowd out the readers. */
    private static final int MAX_LOOKUPS = 100;

    private final EventParser parser;
    private final String idPrefix;
    private Map<Transfer, Problem> faults = Map.of();

    OldResends(EventParser parser, String idPrefix) {
        this.parser = parser;
        this.idPrefix = idPrefix;
    }

    Transfer parse(Fields row) {
        try {
            return parser.transfer(row, idPrefix);
        } catch (BadInput refusal) {
            if (faults.size() == MAX_LOOKUPS) {
                throw refusal;
            }
            var transfer = parser.transferWithAnyNames(row, idPrefix).orElseThrow(() -> refusal);
            faults = faults.isEmpty() ? new IdentityHashMap<>() : faults;
            faults.put(transfer, new Problem(400, String.valueOf(refusal.getMessage())));
            return transfer;
        }
    }

    /** Goes on once the batch has no such transfer left that is not known to be a resend. */
    CompletionStage<Reply> sift(
            Call call, Service service, RequestRows<Transfer> batch, Supplier<CompletionStage<Reply>> next) {
        if (faults.isEmpty()) {
            return next.get();
        }
        var reads = new IdentityHashMap<Transfer, CompletableFuture<Read<StoredTransfer>>>();
        faults.keySet()
                .forEach(transfer -> reads.put(transfer, service.results().transfer(transfer.id())));
        var all = CompletableFuture.allOf(reads.values().toArray(CompletableFuture[]::new));
        return call.after(all, _ -> {
                    reads.forEach((transfer, read) -> {
                        if (read.join() instanceof Read.Found<StoredTransfer>(var first)
                                && first.payment() instanceof Event.Live(var saved)
                                && transfer.repeats(saved)) {
                            faults.remove(transfer);
                        } else if (read.join() instanceof Read.Unavailable<StoredTransfer>(String cause)) {
                            faults.put(
                                    transfer, Problem.refused("whether this is a resend cannot be told now. " + cause));
                        }
                    });
                    batch.refuse(faults);
                    return next.get();
                })
                .thenCompose(reply -> reply);
    }
}
