package ringwatch.tools.audit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.serve.query.Results;
import tools.jackson.databind.JsonNode;

/** Reads one feed onwards. Owned by one thread. */
public final class Feed {
    public static final int PAGE = Results.MAX_PAGE;

    private final RingwatchClient client;
    private final String name;
    private @Nullable String cursor;
    private @Nullable CompletableFuture<Reply> ahead;

    /** Starts at the first item of {@code decisions}, {@code alerts} or {@code cases}. */
    public Feed(RingwatchClient client, String name) {
        this.client = client;
        this.name = name;
    }

    /** Leaves out the first items without reading them: a cursor is the number of items before it. */
    public Feed skip(long items) {
        cursor = Long.toString(items);
        ahead = null;
        return this;
    }

    /** The next items, or none if there is none newer yet. After a full page, the next is fetched while the caller reads this one. */
    public List<JsonNode> next() {
        var items = ahead == null ? List.<JsonNode>of() : take(ahead);
        // An empty page that was fetched ahead says nothing of now.
        items = items.isEmpty() ? next(PAGE) : items;
        ahead = items.size() == PAGE ? client.plainPage(name, cursor, PAGE) : null;
        return items;
    }

    /** Reads until there is none newer, or the limit is reached, and says how many that were. */
    public long read(long limit, Consumer<JsonNode> reader) {
        long count = 0;
        while (count < limit) {
            var items = next((int) Math.min(PAGE, limit - count));
            if (items.isEmpty()) {
                break;
            }
            items.forEach(reader);
            count += items.size();
        }
        return count;
    }

    private List<JsonNode> next(int limit) {
        return take(client.plainPage(name, cursor, limit));
    }

    private List<JsonNode> take(CompletableFuture<Reply> reply) {
        ahead = null;
        var page = reply.join().orThrow().json();
        cursor = page.required("next").asString();
        return page.required("items").valueStream().toList();
    }
}
