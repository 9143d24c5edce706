package ringwatch.serve.query;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Alert;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Row;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.store.AccountView;

/** The way out. Any thread may call. Every future completes, and normally. A feed's cursor is a number, 0 for the oldest kept. */
public interface Results {
    int MAX_PAGE = 10_000;

    /** The cursor of someone who has seen a feed empty. Unlike 0, it has missed something once anything is forgotten. */
    long BEFORE_FIRST = -1;

    /** A page ends early once the ids and names in it take this many bytes. */
    int FULL_PAGE_BYTES = 4 << 20;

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
     * Cases that analysts opened. They are forgotten with their alerts, and so not in the order of this feed.
     *
     * @param forgotten the highest number of a forgotten alert whose case followed the given cursor, or 0
     */
    record OpenedPage(List<StoredCase> items, long next, long forgotten) {}

    /** The ledger's own counts at one moment. Each live transfer has a decision or is among the owed checks. */
    record Totals(long liveTransfers, long decisions, long alerts, long owedChecks) {}

    CompletableFuture<Read<Totals>> totals();

    CompletableFuture<Read<StoredTransfer>> transfer(Name id);

    CompletableFuture<Read<Page<Row>>> decisions(long after, int limit);

    CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit);

    /** Those that alerts up to the cursor {@code through} opened, or all. */
    CompletableFuture<Read<Page<StoredCase>>> cases(long after, long through, int limit);

    /** Those that analysts opened from weak alerts. The cursor is the position of the last one's opening. */
    CompletableFuture<Read<OpenedPage>> openedCases(long after, int limit);

    CompletableFuture<Read<StoredCase>> oneCase(String id, long alertsAfter);

    CompletableFuture<Read<AccountView>> account(Name account);

    /** The account as an earlier release left it. */
    CompletableFuture<Read<AccountView>> formerAccount(Name account);

    /** That of the account which has this name. It has no qualifier if nothing has claimed the name. */
    CompletableFuture<Read<NameHolder>> numbering(Name account);

    CompletableFuture<Read<Long>> announcedThrough();

    CompletableFuture<Read<Policy>> policy();

    /** The tokens in force, oldest first, without the one that the cluster was created with. */
    CompletableFuture<Read<List<Grant>>> grants();

    /** The requests that wait for a second approval. */
    CompletableFuture<Read<List<ApprovalRequest>>> waiting();

    /** The last position that is saved. */
    CompletableFuture<Read<Long>> endOfLog();

    /** For reference data, rules and retentions. */
    CompletableFuture<Read<Conflicts>> conflicts(List<Event> events, SenderView view);

    Imports imports();
}
