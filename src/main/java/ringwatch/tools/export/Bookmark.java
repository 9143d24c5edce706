package ringwatch.tools.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.command.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * How far a target has come in each feed. A feed that it has not begun has no mark.
 *
 * @param format of the tables, to which an earlier exporter must not write: 2 brought transfers and resolutions, 3 strength, 4 outcomes and changes
 * @param backfillThrough the cursor of decisions through which rows were written in an earlier format
 */
record Bookmark(
        int format,
        Map<String, Mark> feeds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String backfillThrough) {
    private static final int FIRST_FORMAT = 1;
    static final int FORMAT = 5;

    /** {@link CaseCursor#rest} is the fingerprint in a mark of its own, which an exporter of 0.2.0 keeps and ignores. */
    private static final String OPENED_CASES = "opened-cases";

    static final Bookmark START = new Bookmark(FIRST_FORMAT, Map.of(), null);

    /**
     * @param next the cursor to go on from
     * @param written how many items the target has been given in all
     * @param pageAfter with {@code pageItems}, says where to find the last of them again in the feed of cases
     * @param last that item's fingerprint, or empty if there has been none
     */
    record Mark(String next, long written, @Nullable String pageAfter, int pageItems, String last) {
        Mark {
            next = plain(next);
            pageAfter = pageAfter == null ? null : plain(pageAfter);
        }
    }

    Bookmark {
        backfillThrough = backfillThrough == null ? null : plain(backfillThrough);
    }

    /** An older exporter stores a restored cluster's cursors with their mark. The fingerprints guard the place without it. */
    private static String plain(String cursor) {
        return CaseCursor.parse(cursor).alerts().replaceFirst("-[0-9a-f]{8}$", "");
    }

    static Bookmark parse(String json) {
        try {
            var tree = JsonMapper.shared().readTree(json);
            int format = tree.path("format").asInt(0);
            if (format >= FIRST_FORMAT && format <= FORMAT) {
                return JsonMapper.shared().treeToValue(tree, Bookmark.class);
            }
        } catch (JacksonException _) {
            // Refused below, like any other text that this version did not write.
        }
        throw new Failure("The target's bookmark is damaged, or is of a format above " + FORMAT + ": " + json);
    }

    String json() {
        return JsonMapper.shared().writeValueAsString(this);
    }

    /** Starts the backfill anew: an earlier exporter dropped each field for which it had no column. */
    Bookmark upgraded() {
        var marks = new TreeMap<>(feeds);
        marks.remove(Feed.BACKFILL.label());
        return new Bookmark(FORMAT, marks, cursor(Feed.DECISIONS));
    }

    boolean needsBackfill() {
        return backfillThrough != null && reach(Feed.BACKFILL) < Long.parseLong(backfillThrough);
    }

    Optional<Mark> mark(Feed feed) {
        return Optional.ofNullable(feeds.get(feed.label()));
    }

    @Nullable
    String cursor(Feed feed) {
        return mark(feed)
                .map(mark -> feed == Feed.CASES ? new CaseCursor(mark.next, opened().last).text() : mark.next)
                .orElse(null);
    }

    long openedReach() {
        return Long.parseLong(opened().next);
    }

    private Mark opened() {
        return feeds.getOrDefault(OPENED_CASES, new Mark("0", 0, null, 0, ""));
    }

    /** The cursor as a number. */
    long reach(Feed feed) {
        return Long.parseLong(mark(feed).map(Mark::next).orElse("0"));
    }

    long written(Feed feed) {
        return mark(feed).map(Mark::written).orElse(0L);
    }

    /** An empty page counts too: it says where a feed began, or that some alerts opened no case. */
    Bookmark after(List<Page> pages) {
        var marks = new TreeMap<>(feeds);
        for (var page : pages) {
            var feed = page.feed();
            var old = mark(feed).orElse(new Mark(page.next(), 0, null, 0, ""));
            int items = page.read().size();
            var cursor = CaseCursor.parse(page.next());
            if (!cursor.rest().isEmpty()) {
                marks.put(OPENED_CASES, new Mark(Long.toString(cursor.opened()), 0, null, 0, cursor.rest()));
            }
            marks.put(
                    feed.label(),
                    items == 0
                            ? new Mark(page.next(), old.written, old.pageAfter, old.pageItems, old.last)
                            : new Mark(
                                    page.next(),
                                    old.written + page.items().size(),
                                    page.after(),
                                    items,
                                    feed.fingerprint(page.read().getLast())));
        }
        return new Bookmark(format, marks, backfillThrough);
    }

    Bookmark withCursor(Feed feed, String cursor) {
        return after(List.of(new Page(feed, null, List.of(), cursor)));
    }
}
