package ringwatch.tools.export;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The items of a feed between two cursors. {@code after} is null at the feed's start.
 *
 * @param items those of the {@code read} ones that the target is to get
 */
record Page(Feed feed, @Nullable String after, List<JsonNode> read, List<JsonNode> items, String next) {
    Page(Feed feed, @Nullable String after, List<JsonNode> items, String next) {
        this(feed, after, items, items, next);
    }

    boolean isFull() {
        return read.size() == feed.pageSize();
    }

    Page withoutWeakAlerts() {
        var strong = read.stream()
                .filter(item -> feed != Feed.ALERTS
                        || !item.path("strength").asString("").equals("weak"));
        return new Page(feed, after, read, strong.toList(), next);
    }
}
