package ringwatch.tools.export;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves pages from the cluster to a target, one transaction for a page of each feed. Runs on its caller's thread. */
final class Exporter {
    /** Every read costs the cluster a barrier through its log, so short pages are not asked for more often. */
    private static final Duration ROUND = Duration.ofMillis(200);

    private static final Duration REPORT_EVERY = Duration.ofMinutes(1);

    private final Supplier<Source> sources;
    private final Target target;
    private final boolean strongOnly;
    private final Log log;
    private long reportedNanos;

    /** It takes a source at its start, and anew after each setback. */
    Exporter(Supplier<Source> sources, Target target, boolean strongOnly, Log log) {
        this.strongOnly = strongOnly;
        this.sources = sources;
        this.target = target;
        this.log = log;
    }

    /** Returns only if {@code once}, when the target has all that the feeds held at the start. */
    void run(boolean once) throws InterruptedException {
        Goal goal = null;
        while (true) {
            var source = sources.get();
            try (var session = target.open()) {
                session.doubts().forEach(log::say);
                goal = once && goal == null ? source.present() : goal;
                var bookmark = source.withCasesProven(session.bookmark());
                report("Starting after", bookmark);
                report("Caught up with", follow(source, session, bookmark, goal));
                return;
            } catch (Setback setback) {
                log.say(setback.getMessage() + " (trying again)");
                Thread.sleep(setback.pause());
            }
        }
    }

    private Bookmark follow(Source source, Target.Session session, Bookmark first, @Nullable Goal goal)
            throws InterruptedException {
        var bookmark = first;
        var asked = askAfter(source, bookmark);
        while (true) {
            long startNanos = System.nanoTime();
            var pages = asked.await().stream()
                    .map(page -> strongOnly ? page.withoutWeakAlerts() : page)
                    .toList();
            if (goal != null) {
                goal.onRead(pages);
            }
            if (isMet(goal, bookmark)) {
                return bookmark;
            }
            var before = bookmark;
            bookmark = before.after(pages);
            if (isMet(goal, bookmark)) {
                write(session, before, pages);
                return bookmark;
            } else if (pages.stream().anyMatch(Page::isFull)) {
                // Behind: the cluster gathers the next pages while the target takes these.
                asked = askAfter(source, bookmark);
                write(session, before, pages);
            } else {
                write(session, before, pages);
                Thread.sleep(ROUND.minusNanos(System.nanoTime() - startNanos));
                asked = askAfter(source, bookmark);
            }
        }
    }

    private boolean isMet(@Nullable Goal goal, Bookmark bookmark) {
        return goal != null && goal.isMetBy(bookmark, target.feeds());
    }

    private Source.Pending askAfter(Source source, Bookmark bookmark) {
        return source.ask(feedsOf(bookmark).toList(), bookmark);
    }

    private Stream<Feed> feedsOf(Bookmark bookmark) {
        return Stream.concat(target.feeds().stream(), Stream.of(Feed.BACKFILL).filter(_ -> bookmark.needsBackfill()));
    }

    private void write(Target.Session session, Bookmark before, List<Page> pages) {
        var after = before.after(pages);
        if (after.equals(before)) {
            session.checkBookmark();
            return;
        }
        session.write(pages.stream().filter(page -> !page.items().isEmpty()).toList(), after);
        if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
            report("Written", after);
        }
    }

    private void report(String what, Bookmark bookmark) {
        reportedNanos = System.nanoTime();
        log.say(feedsOf(bookmark)
                .map(feed -> bookmark.written(feed) + " " + feed.label())
                .collect(Collectors.joining(", ", what + " ", "")));
    }
}
