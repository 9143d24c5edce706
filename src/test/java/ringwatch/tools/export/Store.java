package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A real server that exports go to. A <i>place</i> is a schema or a prefix. */
interface Store extends AutoCloseable {
    /** What follows {@code export} on the command line. */
    List<String> arguments(String place);

    Target target(String place);

    /** What a reader sees, in the form of the API, duplicates and all. */
    List<JsonNode> read(String place, Feed feed) throws Exception;

    /** Fills the place's decisions with something that no exporter wrote. */
    void occupy(String place) throws Exception;

    /** With SIGKILL. */
    void kill() throws Exception;

    void start() throws Exception;

    @Override
    void close();

    default void assertHoldsTheFeeds(String place, LocalCluster cluster) throws Exception {
        assertHolds(target(place).feeds(), place, cluster);
    }

    default void assertHolds(List<Feed> feeds, String place, LocalCluster cluster) throws Exception {
        for (var feed : feeds) {
            var byId = Comparator.comparing(feed::fingerprint)
                    .thenComparingLong(item -> item.path("position").asLong(0));
            var expected = cluster.feed(feed.path());
            expected.forEach(item -> ((ObjectNode) item).remove(List.of("alerts", "alerts_next")));
            if (feed == Feed.RESOLUTIONS && this instanceof PostgresStore) {
                expected.forEach(item -> ((ObjectNode) item).remove(List.of("counts", "transfer_position")));
            }
            assertThat(read(place, feed).stream().sorted(byId).toList())
                    .as("%s in %s", feed, this)
                    .isNotEmpty()
                    .isEqualTo(expected.stream().sorted(byId).toList());
        }
    }
}
