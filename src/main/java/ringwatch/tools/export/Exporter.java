package ringwatch.tools.export;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Moves pages from the cluster to a target, one transaction for a page of each feed. Runs on its caller's thread. */
final class Exporter {
    /** Every read costs the cluster a barrier through its log, so short pages are not asked for more often. */
    private static final Duration ROUND = Duration.ofMillis(200);

    private static final Duration REPORT_EVERY = Duration.ofMinutes(1);

    private final Source source;
    private final Target target;
    private final PrintWriter log;
    private long reportedNanos;

    Exporter(Source source, Target target, PrintWriter log) {
        this.source = source;
        this.target = target;
        this.log = log;
    }

    /** Returns only if {@code once}, when the target has all that the feeds held as its session began. */
    void run(boolean once) throws InterruptedException {
        while (true) {
            try (var session = target.open()) {
                source.confirm(target.feeds(), session.bookmark());
                report("Starting after", session.bookmark());
                report("Caught up with", follow(session, once ? source.reachesThePresent() : _ -> false));
                return;
            } catch (Setback setback) {
                say(setback.getMessage() + " (trying again)");
                Thread.sleep(setback.pause());
            }
        }
    }

    private Bookmark follow(Target.Session session, Predicate<Page> isLast) throws InterruptedException {
        var bookmark = session.bookmark();
        var asked = askAfter(bookmark);
        while (true) {
            long startNanos = System.nanoTime();
            var read = asked.stream().map(Source.Pending::await).toList();
            var pages = read.stream().filter(page -> !page.items().isEmpty()).toList();
            bookmark = bookmark.after(pages);
            if (read.stream().allMatch(isDone(isLast, bookmark))) {
                write(session, pages, bookmark);
                return bookmark;
            }
            if (pages.stream().anyMatch(Page::isFull)) {
                // Behind: the cluster gathers the next pages while the target takes these.
                asked = askAfter(bookmark);
                write(session, pages, bookmark);
            } else {
                write(session, pages, bookmark);
                Thread.sleep(ROUND.minusNanos(System.nanoTime() - startNanos));
                asked = askAfter(bookmark);
            }
        }
    }

    private static Predicate<Page> isDone(Predicate<Page> isLast, Bookmark after) {
        return page ->
                page.feed() == Feed.BACKFILL ? page.items().isEmpty() || !after.needsBackfill() : isLast.test(page);
    }

    private List<Source.Pending> askAfter(Bookmark bookmark) {
        return feedsOf(bookmark)
                .map(feed -> source.ask(feed, bookmark.cursor(feed)))
                .toList();
    }

    private Stream<Feed> feedsOf(Bookmark bookmark) {
        return Stream.concat(target.feeds().stream(), Stream.of(Feed.BACKFILL).filter(_ -> bookmark.needsBackfill()));
    }

    private void write(Target.Session session, List<Page> pages, Bookmark after) {
        if (pages.isEmpty()) {
            return;
        }
        session.write(pages, after);
        if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
            report("Written", after);
        }
    }

    private void report(String what, Bookmark bookmark) {
        reportedNanos = System.nanoTime();
        say(feedsOf(bookmark)
                .map(feed -> bookmark.written(feed) + " " + feed.label())
                .collect(Collectors.joining(", ", what + " ", "")));
    }

    private void say(String line) {
        log.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line);
        log.flush();
    }
}
