package ringwatch.tools.export;

import java.util.List;

/** All that the feeds held when a single run began. It outlives setbacks, since a rival may reach it meanwhile. */
final class Goal {
    private final long decisions;
    private final long alerts;

    /** No total tells where this feed ends, so the first page that reaches its end does. */
    private long resolutions = Long.MAX_VALUE;

    Goal(long decisions, long alerts) {
        this.decisions = decisions;
        this.alerts = alerts;
    }

    void onRead(List<Page> pages) {
        pages.stream()
                .filter(page -> page.feed() == Feed.RESOLUTIONS && !page.isFull())
                .forEach(page -> resolutions = Math.min(resolutions, Long.parseLong(page.next())));
    }

    boolean isMetBy(Bookmark bookmark, List<Feed> feeds) {
        return !bookmark.needsBackfill()
                && feeds.stream()
                        .allMatch(feed -> bookmark.mark(feed).isPresent() && bookmark.reach(feed) >= endOf(feed));
    }

    private long endOf(Feed feed) {
        return switch (feed) {
            case DECISIONS, DECIDED_TRANSFERS, BACKFILL -> decisions;
            case ALERTS, CASES -> alerts;
            case RESOLUTIONS -> resolutions;
        };
    }
}
