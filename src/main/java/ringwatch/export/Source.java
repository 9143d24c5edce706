package ringwatch.export;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import ringwatch.cli.Failure;
import ringwatch.client.CallFailed;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The cluster's feeds. */
final class Source {
    private final RingwatchClient client;

    /** A page that has been asked for. */
    record Pending(Feed feed, @Nullable String after, CompletableFuture<Reply> reply) {
        Page await() {
            var page = answer().json();
            var items = page.required("items").valueStream().toList();
            if (feed == Feed.CASES) {
                items.forEach(Source::dropAlerts);
            }
            return new Page(feed, after, items, page.required("next").asString());
        }

        private Reply answer() {
            Reply answer;
            try {
                answer = reply.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof CallFailed failed ? new Setback("Cluster: " + failed.getMessage()) : e;
            }
            return switch (answer.status()) {
                case 200 -> answer;
                case 400 -> throw foreign(feed);
                case 401, 403, 404 -> throw new Failure(answer.problem());
                default -> throw new Setback("Cluster: " + answer.problem());
            };
        }
    }

    Source(RingwatchClient client) {
        this.client = client;
    }

    Pending ask(Feed feed, @Nullable String after, int limit) {
        return new Pending(feed, after, client.page(feed.label(), after, limit));
    }

    /**
     * Fails unless the cluster's feeds have the target's last items at the same places. A cluster's name would not do: one
     * restored from a backup may be followed if the target is behind the backup, and must not be if it is ahead.
     */
    void confirm(Bookmark bookmark) {
        for (var feed : Feed.values()) {
            bookmark.mark(feed).ifPresent(mark -> confirm(feed, mark));
        }
    }

    private void confirm(Feed feed, Bookmark.Mark mark) {
        var page = ask(feed, mark.pageAfter(), mark.pageItems()).await();
        int left = mark.pageItems() - page.items().size();
        while (left > 0 && !page.items().isEmpty()) {
            page = ask(feed, page.next(), left).await();
            left -= page.items().size();
        }
        if (left > 0 || !feed.fingerprint(page.items().getLast()).equals(mark.last())) {
            throw foreign(feed);
        }
    }

    private static Failure foreign(Feed feed) {
        return new Failure("The target holds " + feed.label() + " that this cluster never made. They are another"
                + " cluster's, or newer than the backup that this one came from. Give a new --schema or --prefix");
    }

    /** A case's list of alerts grows, so a copy of it would go stale. Each alert names its case instead. */
    private static void dropAlerts(JsonNode found) {
        ((ObjectNode) found).remove("alerts");
        ((ObjectNode) found).remove("alerts_next");
    }
}
