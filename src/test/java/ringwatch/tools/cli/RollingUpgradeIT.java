package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Evidence;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.tools.command.NodeClaim;
import tools.jackson.databind.JsonNode;

/** That no transfer times out is for the simulator to show: on a busy machine some do, restart or not. */
class RollingUpgradeIT {
    private static final int NODES = 5;

    private LocalCluster cluster;
    private NextRelease next;
    private SteadyLoad load;

    @Test
    void nodesTakeTheNextFormatUnderLoadAndCanGoBackUntilItIsFinished(@TempDir Path scratch) throws Exception {
        next = new NextRelease(scratch.resolve("next"));
        cluster = LocalCluster.up(scratch, NODES);
        try (var _ = cluster) {
            load = new SteadyLoad(cluster.client(), "T");
            try (var _ = load) {
                var goneBack = goForwardAndBack();
                goForwardAndFinish(goneBack);
                tryToGoBack(cluster.leader());
            }

            assertThat(load.refusals()).isZero();
            assertEveryRowIsRight();
            cluster.run("audit").succeeded();
            assertThat(cluster.run("backup", scratch.resolve("backup")).err())
                    .contains("is in format " + NextRelease.FORMAT);
        }
    }

    /** The first to go back is killed, and then follows a leader of the next release. The second is that leader. */
    private List<Integer> goForwardAndBack() throws Exception {
        for (int node = 0; node < NODES; node++) {
            restart(node, NextRelease.VERSION);
        }
        int leader = cluster.leader();
        int killed = (leader + 1) % NODES;
        cluster.kill(killed);
        assertCannotFinish("node " + killed + " does not answer");
        start(killed, Release.VERSION);
        assertCannotFinish("node " + killed + " runs " + Release.VERSION);
        restart(leader, Release.VERSION);
        return List.of(killed, leader);
    }

    private void goForwardAndFinish(List<Integer> nodes) throws Exception {
        for (int node : nodes) {
            restart(node, NextRelease.VERSION);
        }
        assertThat(cluster.run("upgrade").succeeded().out())
                .contains(NextRelease.VERSION, "is in format " + Formats.NEWEST, "raises it to " + NextRelease.FORMAT);
        for (int time = 0; time < 2; time++) {
            assertThat(cluster.run("upgrade", "--finish").succeeded().out())
                    .contains("is in format " + NextRelease.FORMAT);
        }
        awaitMoreRows();
        assertThat(cluster.client().get("/metrics").join().text())
                .contains(
                        "ringwatch_build_info{version=\"" + NextRelease.VERSION + "\"} 1",
                        "ringwatch_format " + NextRelease.FORMAT);
    }

    private void tryToGoBack(int node) throws Exception {
        stop(node);
        var data = new NodeClaim(cluster.folder(), node).data();
        for (var grown : List.of(Envelope.class, Checkpoint.class, Evidence.class)) {
            assertThat(holds(data, NextRelease.markOf(grown))).as("%s", grown).isTrue();
        }
        var before = listing(data);

        var refused = cluster.start(node).finish();

        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains(data + " is in format " + NextRelease.FORMAT);
        assertThat(listing(data)).isEqualTo(before);
        start(node, NextRelease.VERSION);
    }

    private void assertCannotFinish(String cause) throws Exception {
        var refused = cluster.run("upgrade", "--finish");
        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains(cause);
    }

    /** Each third transfer closes a ring, which has its alert even if its row is a timeout. */
    private void assertEveryRowIsRight() throws InterruptedException {
        cluster.await(
                "the checks",
                () -> cluster.client()
                                .get("/v1/totals")
                                .join()
                                .json()
                                .path("owed_checks")
                                .asInt(1)
                        == 0);
        var rows = cluster.feed("decisions");
        var sent = load.answers().stream().map(RollingUpgradeIT::id).sorted().toList();
        assertThat(rows.stream().map(RollingUpgradeIT::id).sorted().toList()).isEqualTo(sent);
        assertThat(load.answers()).filteredOn(answer -> answer.has("decision")).allMatch(new HashSet<>(rows)::contains);
        assertThat(rows)
                .filteredOn(row -> !row.required("reasons").toString().contains("timeout"))
                .hasSizeGreaterThan(rows.size() * 9 / 10)
                .allSatisfy(row -> assertThat(row.required("decision").asString())
                        .as("%s", row)
                        .isEqualTo(closesARing(id(row)) ? "hold" : "approve"));
        assertThat(cluster.feed("alerts").stream()
                        .map(alert -> alert.required("transfer").asString())
                        .sorted()
                        .toList())
                .isEqualTo(sent.stream().filter(RollingUpgradeIT::closesARing).toList());
    }

    private static String id(JsonNode row) {
        return row.required("id").asString();
    }

    private static boolean closesARing(String id) {
        return Integer.parseInt(id.substring(id.indexOf('-') + 1)) % 3 == 2;
    }

    private void restart(int node, String version) throws Exception {
        stop(node);
        start(node, version);
    }

    private void stop(int node) throws InterruptedException {
        ProcessHandle.of(cluster.pid(node)).orElseThrow().destroy();
        cluster.await(
                "the end of node " + node,
                () -> new NodeClaim(cluster.folder(), node).process().isEmpty());
    }

    private void start(int node, String version) throws Exception {
        var line = NodeJvm.command(cluster.folder(), node);
        cluster.start(node, version.equals(Release.VERSION) ? line : next.running(line));
        cluster.awaitReady(node);
        assertThat(cluster.status().get(node).version()).isEqualTo(version);
        awaitMoreRows();
    }

    private void awaitMoreRows() throws InterruptedException {
        int before = load.answers().size();
        cluster.await("more rows", () -> load.answers().size() > before + 50);
    }

    private static boolean holds(Path folder, String text) throws IOException {
        for (var file : files(folder)) {
            if (Files.readString(file, ISO_8859_1).contains(text)) {
                return true;
            }
        }
        return false;
    }

    private static List<String> listing(Path folder) throws IOException {
        return files(folder).stream()
                .map(file -> file + " " + file.toFile().length() + " "
                        + file.toFile().lastModified())
                .toList();
    }

    private static List<Path> files(Path folder) throws IOException {
        try (var all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
