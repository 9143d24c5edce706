package ringwatch.tools.export;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** All that the feeds held when a single run began. It outlives setbacks, since a rival may reach it meanwhile. */
final class Goal {
    private final long decisions;
    private final long alerts;

    /** No total tells where the feeds that go by position end, so the first page that reaches the end does. */
    private final Map<Feed, Long> ends = new EnumMap<>(Feed.class);

    private long openedCases = Long.MAX_VALUE;

    Goal(long decisions, long alerts) {
        this.decisions = decisions;
        this.alerts = alerts;
    }

    void onRead(List<Page> pages) {
        pages.stream()
                .filter(page -> page.feed().goesByPosition() && !page.isFull())
                .forEach(page -> ends.putIfAbsent(page.feed(), Long.parseLong(page.next())));
        pages.stream()
                .filter(page -> page.feed() == Feed.CASES && !page.isFull())
                .forEach(page -> openedCases =
                        Math.min(openedCases, CaseCursor.parse(page.next()).opened()));
    }

    boolean isMetBy(Bookmark bookmark, List<Feed> feeds) {
        return !bookmark.needsBackfill()
                && (!feeds.contains(Feed.CASES) || bookmark.openedReach() >= openedCases)
                && feeds.stream()
                        .allMatch(feed -> bookmark.mark(feed).isPresent() && bookmark.reach(feed) >= endOf(feed));
    }

    private long endOf(Feed feed) {
        return switch (feed) {
            case DECISIONS, DECIDED_TRANSFERS, BACKFILL -> decisions;
            case ALERTS, CASES -> alerts;
            case RESOLUTIONS, OUTCOMES, CHANGES -> ends.getOrDefault(feed, Long.MAX_VALUE);
        };
    }
}
