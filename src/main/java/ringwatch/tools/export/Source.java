package ringwatch.tools.export;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.client.CallFailed;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The cluster's feeds. Each request begins one item early, and fails unless that is the last that the target has. A cluster's
 * name would not do: one restored from a backup may be followed if the target is behind the backup, and must not be if it is
 * ahead. Cases move in their feed, so they are never read beyond the alerts, whose last item vouches for them too.
 */
final class Source {
    private static final int REQUESTS_PER_PAGE = 5;

    /** Unlike 0, this cursor gets 410 once a feed's first item is forgotten. */
    private static final String BEFORE_FIRST = "00";

    /** A node that runs gives a query up before this. The client would wait a minute for one that is frozen. */
    private static final long PATIENCE_SECONDS = 10;

    private final RingwatchClient client;

    /** Pages that have been asked for. */
    interface Pending {
        List<Page> await();
    }

    Source(RingwatchClient client) {
        this.client = client;
    }

    /** Reads the next page of each feed, side by side on threads of their own. Alerts come before cases among the feeds. */
    Pending ask(List<Feed> feeds, Bookmark bookmark) {
        Executor threads = Thread.ofVirtual()::start;
        var pages = new LinkedHashMap<Feed, CompletableFuture<Page>>();
        for (var feed : feeds) {
            var cursor = bookmark.cursor(feed);
            var last = bookmark.mark(feed).map(Bookmark.Mark::last).orElse("");
            pages.put(
                    feed,
                    feed == Feed.CASES
                            ? Objects.requireNonNull(pages.get(Feed.ALERTS))
                                    .thenApplyAsync(
                                            alerts -> readCases(cursor, alerts.next(), feed.pageSize()), threads)
                            : CompletableFuture.supplyAsync(() -> read(feed, cursor, last, feed.pageSize()), threads));
        }
        // Waits for all even if one fails, so that no request outlives the client.
        var all = CompletableFuture.allOf(pages.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> pages);
        return () -> all.join().values().stream().map(Source::join).toList();
    }

    /** The end of the feed of decisions gives a setback while rows that banks have been told wait for their numbers. */
    Goal present() {
        long numbered = totals().required("decisions").asLong();
        var end = reply(client.plainPage(Feed.DECISIONS.path(), Long.toString(numbered), 1));
        if (end.status() != 410) {
            var _ = answer(end, Feed.DECISIONS);
        }
        var totals = totals();
        return new Goal(
                totals.required("decisions").asLong(), totals.required("alerts").asLong());
    }

    /**
     * An older exporter let its cursor of cases run ahead of the alerts, and even of its last case. This takes it back to that
     * case, or to the alerts if cases have moved in their feed.
     */
    Bookmark withCasesProven(Bookmark bookmark) {
        if (bookmark.reach(Feed.CASES) <= bookmark.reach(Feed.ALERTS)) {
            return bookmark;
        }
        var retention = answer(reply(client.get("/v1/retention")), Feed.CASES);
        if (retention.required("alerts_forgotten").asLong() > 0) {
            return bookmark.withCursor(Feed.CASES, Long.toString(bookmark.reach(Feed.ALERTS)));
        }
        var mark = bookmark.mark(Feed.CASES).orElseThrow();
        var page = readCases(mark.pageAfter(), null, mark.pageItems());
        int left = mark.pageItems() - page.items().size();
        while (left > 0 && !page.items().isEmpty()) {
            page = readCases(page.next(), null, left);
            left -= page.items().size();
        }
        if (left > 0 || !Feed.CASES.fingerprint(page.items().getLast()).equals(mark.last())) {
            throw foreign(Feed.CASES);
        }
        return bookmark.withCursor(Feed.CASES, page.next());
    }

    /** @param last the fingerprint of the item before the cursor. Empty if the target has none, and the cursor only says where it began */
    Page read(Feed feed, @Nullable String after, String last, int limit) {
        return gather(feed, after, limit, (before, wanted) -> {
            var known = before.items().isEmpty()
                    ? last
                    : feed.fingerprint(before.items().getLast());
            return request(feed, before.items().isEmpty() ? after : before.next(), known, wanted);
        });
    }

    /** With no {@code through} it retraces an older exporter's page, which had no case that an analyst opened. */
    Page readCases(@Nullable String after, @Nullable String through, int limit) {
        return gather(Feed.CASES, after, limit, (before, wanted) -> {
            var query = "?limit=%d&after=%s&through=%s&plain=true&opened=%b"
                    .formatted(wanted, before.next(), Objects.requireNonNullElse(through, ""), through != null);
            var page = pageOf(Feed.CASES, reply(client.get("/v1/" + Feed.CASES.path() + query)));
            page.items().forEach(Source::dropAlerts);
            return page;
        });
    }

    /** Gathers a page from small requests, one at a time: a node that builds a large reply keeps its decisions waiting. */
    private static Page gather(Feed feed, @Nullable String after, int limit, BiFunction<Page, Integer, Page> request) {
        var items = new ArrayList<JsonNode>();
        var page = new Page(feed, after, items, Objects.requireNonNullElse(after, "0"));
        while (true) {
            int wanted = Math.min(limit - items.size(), feed.pageSize() / REQUESTS_PER_PAGE);
            var part = request.apply(page, wanted);
            items.addAll(part.items());
            page = new Page(feed, after, items, part.next());
            if (part.items().size() < wanted || items.size() == limit) {
                return page;
            }
        }
    }

    private Page request(Feed feed, @Nullable String after, String last, int limit) {
        long number = after == null ? 0 : Long.parseLong(after);
        if (number > 0 && !last.isEmpty()) {
            var early = reply(
                    client.plainPage(feed.path(), number == 1 ? BEFORE_FIRST : Long.toString(number - 1), limit + 1));
            // If that item is forgotten, there is nothing to compare.
            if (early.status() != 410) {
                var page = pageOf(feed, early);
                var items = page.items();
                if (items.isEmpty() || !feed.fingerprint(items.getFirst()).equals(last)) {
                    throw foreign(feed);
                }
                return new Page(feed, after, items.subList(1, items.size()), page.next());
            }
        }
        var reply = reply(client.plainPage(feed.path(), after, limit));
        var nothing = new Page(feed, after, List.of(), Objects.requireNonNullElse(after, BEFORE_FIRST));
        if (feed == Feed.OUTCOMES && reply.status() == 404) {
            // A cluster that is yet to be upgraded takes no outcomes.
            return nothing;
        }
        // A backfill that the retention has overtaken goes on with the oldest that is kept.
        var page = pageOf(
                feed,
                feed == Feed.BACKFILL && reply.status() == 410
                        ? reply(client.plainPage(feed.path(), null, limit))
                        : reply);
        if (feed == Feed.OUTCOMES && after == null && page.items().isEmpty()) {
            return new Page(feed, null, List.of(), beforeOldestOutcome());
        }
        return feed.goesByPosition() && page.items().isEmpty() ? nothing : page;
    }

    private String beforeOldestOutcome() {
        long forgotten = answer(reply(client.get("/v1/retention")), Feed.OUTCOMES)
                .required("records_forgotten_through")
                .asLong();
        return forgotten == 0 ? BEFORE_FIRST : Long.toString(forgotten);
    }

    /** A cursor that is a position runs ahead of its items, perhaps beyond what a restored cluster has. */
    private static Page pageOf(Feed feed, Reply reply) {
        var json = answer(reply, feed);
        var items = json.required("items").valueStream().toList();
        var next = !feed.goesByPosition()
                ? json.required("next").asString()
                : items.isEmpty()
                        ? BEFORE_FIRST
                        : items.getLast().required("position").asString();
        return new Page(feed, null, items, next);
    }

    private JsonNode totals() {
        return answer(reply(client.get("/v1/totals")), Feed.DECISIONS);
    }

    private static Reply reply(CompletableFuture<Reply> call) {
        return join(call.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS));
    }

    private static JsonNode answer(Reply reply, Feed feed) {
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
    private static void dropAlerts(JsonNode found) {
        ((ObjectNode) found).remove(List.of("alerts", "alerts_next"));
    }
}
