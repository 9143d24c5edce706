package ringwatch.tools.export;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.client.CallFailed;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The cluster's feeds. */
final class Source {
    private static final int REQUESTS_PER_PAGE = 5;

    /** A node that runs gives a query up before this. The client would wait a minute for one that is frozen. */
    private static final long PATIENCE_SECONDS = 10;

    private final RingwatchClient client;

    /** A page that has been asked for. */
    interface Pending {
        Page await();
    }

    Source(RingwatchClient client) {
        this.client = client;
    }

    /** Reads a page on a thread of its own. */
    Pending ask(Feed feed, @Nullable String after) {
        var page = CompletableFuture.supplyAsync(() -> read(feed, after, feed.pageSize()), Thread.ofVirtual()::start);
        return () -> join(page);
    }

    /** Tells of a page whether it leaves out nothing that its feed holds now. A cursor of cases counts alerts. */
    Predicate<Page> reachesThePresent() {
        var totals = answer(client.get("/v1/totals"), Feed.DECISIONS);
        return page -> page.items().isEmpty()
                || (page.feed() == Feed.RESOLUTIONS
                        ? !page.isFull()
                        : Long.parseLong(page.next())
                                >= totals.required(page.feed().countsAlerts() ? "alerts" : "decisions")
                                        .asLong());
    }

    /** Gathers a page from small requests, one at a time: a node that builds a large reply keeps its decisions waiting. */
    Page read(Feed feed, @Nullable String after, int limit) {
        var items = new ArrayList<JsonNode>();
        var cursor = after;
        while (true) {
            int wanted = Math.min(limit - items.size(), feed.pageSize() / REQUESTS_PER_PAGE);
            var reply = request(feed, cursor, wanted);
            var found = reply.required("items");
            found.forEach(item -> items.add(feed == Feed.CASES ? withoutAlerts(item) : item));
            cursor = reply.required("next").asString();
            if (found.size() < wanted || items.size() == limit) {
                // Their feed's own cursor runs ahead of its items, perhaps beyond what a restored cluster has.
                boolean byPosition = feed == Feed.RESOLUTIONS && !items.isEmpty();
                return new Page(
                        feed,
                        after,
                        items,
                        byPosition ? items.getLast().required("position").asString() : cursor);
            }
        }
    }

    /**
     * Fails unless the cluster's feeds have the target's last items at the same places. A cluster's name would not do: one
     * restored from a backup may be followed if the target is behind the backup, and must not be if it is ahead.
     */
    void confirm(List<Feed> feeds, Bookmark bookmark) {
        for (var feed : feeds) {
            bookmark.mark(feed).ifPresent(mark -> {
                if (isStillThere(feed, mark)) {
                    confirm(feed, mark);
                }
            });
        }
    }

    /** Cases move in their feed once any alert is forgotten, and a resolution leaves its own if its id comes again. */
    private boolean isStillThere(Feed feed, Bookmark.Mark mark) {
        var retention = answer(client.get("/v1/retention"), feed);
        long forgotten = retention
                .required(feed.countsAlerts() ? "alerts_forgotten" : "decisions_forgotten")
                .asLong();
        return forgotten == 0
                || (feed != Feed.CASES
                        && feed != Feed.RESOLUTIONS
                        && mark.pageAfter() != null
                        && Long.parseLong(mark.pageAfter()) >= forgotten);
    }

    private void confirm(Feed feed, Bookmark.Mark mark) {
        var page = read(feed, mark.pageAfter(), mark.pageItems());
        int left = mark.pageItems() - page.items().size();
        while (left > 0 && !page.items().isEmpty()) {
            page = read(feed, page.next(), left);
            left -= page.items().size();
        }
        if (left > 0 || !feed.fingerprint(page.items().getLast()).equals(mark.last())) {
            throw foreign(feed);
        }
    }

    private JsonNode request(Feed feed, @Nullable String after, int limit) {
        // A backfill that the retention has overtaken goes on with the oldest that is kept.
        return answer(
                client.page(feed.path(), after, limit)
                        .thenCompose(reply -> feed == Feed.BACKFILL && reply.status() == 410
                                ? client.page(feed.path(), null, limit)
                                : CompletableFuture.completedFuture(reply)),
                feed);
    }

    private static JsonNode answer(CompletableFuture<Reply> call, Feed feed) {
        var reply = join(call.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS));
        return switch (reply.status()) {
            case 200 -> reply.json();
            case 400 -> throw foreign(feed);
            case 410 ->
                throw new Failure("The cluster has forgotten " + feed.label()
                        + " that the target never got. Give a new --schema or --prefix to export what is kept");
            case 401, 403, 404 -> throw new Failure(reply.problem());
            default -> throw new Setback("Cluster: " + reply.problem());
        };
    }

    private static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case CallFailed failed -> new Setback("Cluster: " + failed.getMessage());
                case TimeoutException _ -> new Setback("Cluster: no answer in " + PATIENCE_SECONDS + " s");
                case RuntimeException cause -> cause;
                case null, default -> e;
            };
        }
    }

    private static Failure foreign(Feed feed) {
        return new Failure("The target holds " + feed.label() + " that this cluster never made. They are another"
                + " cluster's, or newer than the backup that this one came from. Give a new --schema or --prefix");
    }

    /** A case's list of alerts grows, so a copy of it would go stale. Each alert names its case instead. */
    private static JsonNode withoutAlerts(JsonNode found) {
        return ((ObjectNode) found).remove(List.of("alerts", "alerts_next"));
    }
}
