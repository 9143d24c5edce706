package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.query.Results;

class PagesTest {
    private static final int ALERTS = 4500;
    private static final int MULES = 9;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void pagesOfLongIdsEndEarlyAndStillGiveEveryItemOnce() {
        raiseAlerts(ALERTS, MULES, "x".repeat(1200));

        var alerts = pages(Results::alerts);
        assertThat(alerts).hasSize(2);
        assertThat(alerts.stream().flatMap(List::stream).map(Alert::number))
                .hasSize(ALERTS)
                .isSorted()
                .doesNotHaveDuplicates();
        var cases = pages((results, after, limit) -> results.cases(after, Long.MAX_VALUE, limit));
        assertThat(cases).hasSize(2);
        assertThat(cases.stream().flatMap(List::stream))
                .hasSize(MULES)
                .allMatch(one -> one.alerts().size() == ALERTS / MULES)
                .extracting(StoredCase::id)
                .doesNotHaveDuplicates();
    }

    /** Many readers take turns on the query loop, so that none of them would fill a page before its time is up. */
    @Test
    void aBusyNodeGivesShortPagesAndStillEveryItemOnce() {
        int count = 1200;
        raiseAlerts(count, count, "x");

        assertShortWhenBusy(Results::alerts, count);
        assertShortWhenBusy((results, after, limit) -> results.cases(after, Long.MAX_VALUE, limit), count);
    }

    private <T> void assertShortWhenBusy(FeedReader.Feed<T> feed, int count) {
        var whole = page(feed, 0).items();
        cluster.faults.stall(cluster.leader(), "query", Nanos.seconds(3));

        var pages = pages(feed);

        assertThat(pages.size()).isEqualTo(2);
        assertThat(pages.stream().flatMap(List::stream)).hasSize(count).containsExactlyElementsOf(whole);
    }

    private void raiseAlerts(int alerts, int cases, String idEnding) {
        var mules = IntStream.range(0, cases).mapToObj(i -> Name.of("M" + i)).toList();
        cluster.clients.save(
                cluster.leader(),
                null,
                mules.stream()
                        .<Event>map(mule -> new Event.Flagged(mule, Flag.MULE, false))
                        .toList());
        cluster.runUntil("they are flagged", cluster.clients::areIdle);
        for (int from = 0; from < alerts; from += 50) {
            cluster.save(IntStream.range(from, from + 50)
                    .mapToObj(i -> new Transfer(
                            Name.of(i + idEnding), Name.of("P" + i), mules.get(i % cases), 1, 1, false, null))
                    .toList());
        }
        cluster.runUntil("all alerts are raised", () -> cluster.witness.alerts.size() == alerts);
    }

    private <T> List<List<T>> pages(FeedReader.Feed<T> feed) {
        return Stream.iterate(page(feed, 0), page -> !page.items().isEmpty(), page -> page(feed, page.next()))
                .map(Results.Page::items)
                .toList();
    }

    private <T> Results.Page<T> page(FeedReader.Feed<T> feed, long after) {
        return cluster.ask(node -> feed.page(node.results(), after, Results.MAX_PAGE));
    }
}
