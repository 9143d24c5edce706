package ringwatch.serve.backup;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Lineage;
import ringwatch.client.Reply;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.SteadyLoad;

/** A restored cluster gives the numbers beyond its backup to other items. */
class RestoredFeedsIT {
    private static final List<String> FEEDS =
            List.of("decisions", "decided-transfers", "alerts", "cases", "resolutions");

    @TempDir
    Path scratch;

    @Test
    void aReaderGetsEveryItemOrIsToldThatItCannotThroughTwoRestores() throws Exception {
        var firstBackup = scratch.resolve("first-backup");
        var secondBackup = scratch.resolve("second-backup");
        Map<String, String> kept;
        Map<String, String> lost;
        Map<String, String> afterRestore;
        String waitedThrough;
        try (var first = up("first")) {
            addToEveryFeed(first, "A");
            kept = ends(first);
            first.run("backup", firstBackup).succeeded();
            addToEveryFeed(first, "LOST");
            lost = ends(first);
            waitedThrough = end(first, "waiting");
        }
        try (var second = up("second", "--restore", firstBackup)) {
            addToEveryFeed(second, "B");
            addToEveryFeed(second, "C");
            assertThat(page(second, "waiting", waitedThrough).problem()).contains("answered 400", "from cursor 00");
            page(second, "waiting", "00").orThrow();
            page(second, "waiting", end(second, "waiting")).orThrow();
            assertRefused(second, lost);
            assertFollowedBy(second, kept, 2);
            afterRestore = ends(second);
            assertFollowedBy(second, afterRestore, 0);
            assertThat(second.client().get("/v1/backup").join().problem()).contains("this release's backup command");
            second.run("backup", secondBackup).succeeded();
        }
        try (var third = up("third", "--restore", secondBackup)) {
            addToEveryFeed(third, "D");
            assertRefused(third, lost);
            assertFollowedBy(third, kept, 3);
            assertFollowedBy(third, afterRestore, 1);
            third.run("audit").succeeded();
        }
        Files.delete(secondBackup.resolve("lineage"));
        try (var fourth = new LocalCluster(Files.createDirectory(scratch.resolve("fourth")), 5)) {
            assertThat(fourth.run("up", "--base-port", fourth.basePort(), "--restore", secondBackup)
                            .err())
                    .contains("The backup is damaged");
        }
    }

    @Test
    void aReaderIsToldAlsoWhereAnEarlierReleaseDidTheRestore() throws Exception {
        var backup = scratch.resolve("backup");
        Map<String, String> lost;
        Map<String, String> own;
        try (var first = up("first")) {
            first.run("backup", backup).succeeded();
            addToEveryFeed(first, "LOST");
            lost = ends(first);
        }
        try (var second = up("second", "--restore", backup)) {
            second.run("down").succeeded();
            var folder = second.folder();
            folder.complete(
                    folder.config().inheriting(Lineage.NONE, folder.config().currentNamesOnly()), false);
            second.restart();
            addToEveryFeed(second, "B");
            addToEveryFeed(second, "C");

            assertRefused(second, lost);
            own = ends(second);
            addToEveryFeed(second, "D");
            assertFollowedBy(second, own, 1);
            second.run("backup", scratch.resolve("later")).succeeded();
        }
        try (var third = up("third", "--restore", scratch.resolve("later"))) {
            assertRefused(third, lost);
            assertFollowedBy(third, own, 1);
        }
    }

    private LocalCluster up(String name, Object... options) throws Exception {
        return LocalCluster.up(Files.createDirectory(scratch.resolve(name)), 5, options);
    }

    private static void addToEveryFeed(LocalCluster cluster, String id) throws Exception {
        var client = cluster.client();
        change(cluster, "/v1/flags", "{\"subject\":\"M%s\",\"flag\":\"mule\"}".formatted(id));
        client.submit(SteadyLoad.transfer(id, "P" + id, "M" + id)).join().orThrow();
        cluster.await(
                "its alert",
                () -> cluster.feed("alerts").stream()
                        .anyMatch(alert -> alert.path("transfer").asString().equals(id)));
        change(cluster, "/v1/transfers/" + id + "/actions", "{\"action\":\"reject\",\"why\":\"a mule\"}");
    }

    private static void change(LocalCluster cluster, String path, String json) {
        cluster.clientOf(0).post(path, json).join().orThrow();
    }

    private static Map<String, String> ends(LocalCluster cluster) {
        return FEEDS.stream().collect(toMap(feed -> feed, feed -> end(cluster, feed)));
    }

    private static String end(LocalCluster cluster, String feed) {
        return page(cluster, feed, "0").orThrow().json().required("next").asString();
    }

    private static void assertRefused(LocalCluster cluster, Map<String, String> cursors) {
        assertThat(FEEDS)
                .allSatisfy(feed -> assertThat(
                                page(cluster, feed, cursors.get(feed)).problem())
                        .contains("answered 400", "backup"));
    }

    private static void assertFollowedBy(LocalCluster cluster, Map<String, String> cursors, int items) {
        assertThat(FEEDS)
                .allSatisfy(feed -> assertThat(page(cluster, feed, cursors.get(feed))
                                .orThrow()
                                .json()
                                .required("items"))
                        .hasSize(items));
    }

    private static Reply page(LocalCluster cluster, String feed, String after) {
        return cluster.client().page(feed, after, 100).join();
    }
}
