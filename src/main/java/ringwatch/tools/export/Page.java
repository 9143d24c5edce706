package ringwatch.tools.export;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The items of a feed between two cursors. {@code after} is null at the feed's start. */
record Page(Feed feed, @Nullable String after, List<JsonNode> items, String next) {
    boolean isFull() {
        return items.size() == feed.pageSize();
    }
}
