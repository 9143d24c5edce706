package ringwatch.export;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.command.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** How far a target has come in each feed. A feed of which it holds nothing has no mark. */
record Bookmark(int format, Map<String, Mark> feeds) {
    private static final int FORMAT = 1;
    static final Bookmark START = new Bookmark(FORMAT, Map.of());

    /**
     * @param next the cursor to go on from
     * @param written how many items the target has been given in all
     * @param pageAfter with {@code pageItems}, says where to find the last of them again, since a cursor cannot step back
     * @param last that item's fingerprint
     */
    record Mark(String next, long written, @Nullable String pageAfter, int pageItems, String last) {}

    static Bookmark parse(String json) {
        try {
            var tree = JsonMapper.shared().readTree(json);
            if (tree.path("format").asInt(0) == FORMAT) {
                return JsonMapper.shared().treeToValue(tree, Bookmark.class);
            }
        } catch (JacksonException _) {
            // Refused below, like any other text that this version did not write.
        }
        throw new Failure("The target's bookmark is damaged, or is not of format " + FORMAT + ": " + json);
    }

    String json() {
        return JsonMapper.shared().writeValueAsString(this);
    }

    Optional<Mark> mark(Feed feed) {
        return Optional.ofNullable(feeds.get(feed.label()));
    }

    @Nullable
    String cursor(Feed feed) {
        return mark(feed).map(Mark::next).orElse(null);
    }

    long written(Feed feed) {
        return mark(feed).map(Mark::written).orElse(0L);
    }

    /** None of the pages is empty. */
    Bookmark after(List<Page> pages) {
        var marks = new TreeMap<>(feeds);
        for (var page : pages) {
            var feed = page.feed();
            int items = page.items().size();
            var last = feed.fingerprint(page.items().getLast());
            marks.put(feed.label(), new Mark(page.next(), written(feed) + items, page.after(), items, last));
        }
        return new Bookmark(FORMAT, marks);
    }
}
