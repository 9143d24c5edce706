package ringwatch.sink;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.AccountView;
import ringwatch.model.Alert;
import ringwatch.model.Event;
import ringwatch.model.Grant;
import ringwatch.model.Name;
import ringwatch.model.Policy;
import ringwatch.model.Row;

/** The way out. Any thread may call. Every future completes, and normally. A feed's cursor is a number, 0 for its start. */
public interface Results {
    int MAX_PAGE = 10_000;

    /** A page ends early once the ids and names in it take this many bytes. */
    int FULL_PAGE_BYTES = 4 << 20;

    /** The first transfer saved under an id. It has no row if it is history, or not decided yet. */
    record Stored(
            long position, Event.Payment payment, @Nullable Row row) {}

    /**
     * Part of a feed, and the cursor to go on from.
     *
     * @param missed items after the given cursor are forgotten. The page is empty, and the oldest that is kept comes next
     */
    record Page<T>(List<T> items, long next, boolean missed) {
        public Page(List<T> items, long next) {
            this(items, next, false);
        }
    }

    /**
     * A case and up to {@link #MAX_PAGE} of its alerts' ids, oldest first.
     *
     * @param first the alert that opened it
     * @param moreAfter the cursor for its further alerts, or 0 if these are all
     */
    record Case(String id, Alert first, List<String> alerts, long moreAfter) {}

    /** The ledger's own counts at one moment. Each live transfer has a decision or is among the owed checks. */
    record Totals(long liveTransfers, long decisions, long alerts, long owedChecks) {}

    CompletableFuture<Read<Totals>> totals();

    CompletableFuture<Read<Stored>> transfer(Name id);

    CompletableFuture<Read<Page<Row>>> decisions(long after, int limit);

    CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit);

    CompletableFuture<Read<Page<Case>>> cases(long after, int limit);

    CompletableFuture<Read<Case>> oneCase(String id, long alertsAfter);

    CompletableFuture<Read<AccountView>> account(Name account);

    CompletableFuture<Read<Long>> announcedThrough();

    CompletableFuture<Read<Policy>> policy();

    /** The tokens in force, oldest first, without the one that the cluster was created with. */
    CompletableFuture<Read<List<Grant>>> grants();

    /** The numbers of a file's chunks that are saved. */
    CompletableFuture<Read<List<Integer>>> loadedChunks(String fileDigest);
}
