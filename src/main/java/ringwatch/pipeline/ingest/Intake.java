package ringwatch.pipeline.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredTransfer;

/** The way in. Any thread may call. Every future completes, and normally, on one of the node's loops: do little there. */
public interface Intake {
    int MAX_EVENTS = 10_000;

    /** A request of up to this many transfers has its deadline from when it is read. A larger one is let in as fast as it can be decided. */
    int MAX_UNPACED = 100;

    /**
     * Why the sender's next request would be refused, if so. It then counts as refused, and need not be parsed.
     *
     * @param fingerprint any hash of the request that its resends share
     */
    @Nullable
    String refusal(String sender, int fingerprint);

    /**
     * Saves live transfers in order and waits for their decisions.
     *
     * @param sender the token's name. Under overload, each sender gets a fair share
     * @param arrivedNanos when the request had been read, on the clock of the node's loops
     */
    CompletableFuture<List<Outcome>> submit(String sender, List<Transfer> transfers, long arrivedNanos);

    /** Saves nothing. It is a conflict unless the release that saved the first would have read this as its resend. */
    CompletableFuture<Outcome> answerResend(EarlierReadings again, StoredTransfer first);

    /** Saves reference data, rules or tokens. They go in one entry of the log, so they must pack into 2 MB, as must a chunk. No load of transfers refuses them. */
    CompletableFuture<Receipt> save(Amendment amendment);

    /** Saves a chunk of reference data or history unless it was saved before, at a pace that spares live traffic. */
    CompletableFuture<Receipt> load(Chunk chunk, Amendment rows);
}
