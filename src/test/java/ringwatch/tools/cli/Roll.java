package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntFunction;
import ringwatch.base.wire.Release;
import ringwatch.tools.command.NodeClaim;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Moves a cluster's nodes between this release and another, under a {@link SteadyLoad} that ends when it is closed. */
final class Roll implements AutoCloseable {
    private final LocalCluster cluster;
    private final IntFunction<List<String>> otherRelease;
    private final SteadyLoad load;

    /** The function gives the command line with which the other release runs a node. */
    Roll(LocalCluster cluster, IntFunction<List<String>> otherRelease) {
        this.cluster = cluster;
        this.otherRelease = otherRelease;
        load = new SteadyLoad(cluster.client(), "T");
    }

    void restart(int node, String version) throws IOException, InterruptedException {
        stop(node);
        start(node, version);
    }

    void stop(int node) throws InterruptedException {
        ProcessHandle.of(cluster.pid(node)).orElseThrow().destroy();
        cluster.await(
                "the end of node " + node,
                () -> new NodeClaim(cluster.folder(), node).process().isEmpty());
    }

    void start(int node, String version) throws IOException, InterruptedException {
        cluster.start(
                node,
                version.equals(Release.VERSION) ? NodeJvm.command(cluster.folder(), node) : otherRelease.apply(node));
        cluster.awaitReady(node);
        assertThat(cluster.status().get(node).version()).isEqualTo(version);
        awaitMoreRows();
    }

    void awaitMoreRows() throws InterruptedException {
        int before = load.answers().size();
        cluster.await("more rows", () -> load.answers().size() > before + 50);
    }

    void assertCannotFinish(String cause) throws IOException, InterruptedException {
        var refused = cluster.run("upgrade", "--finish");
        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains(cause);
    }

    @Override
    public void close() {
        load.close();
    }

    /**
     * Each third transfer closes a ring, which has its alert even if its row is a timeout.
     *
     * @param others the ids of the transfers that did not come from the load
     */
    void assertEveryRowIsRight(List<String> others) {
        assertThat(load.refusals()).isZero();
        cluster.awaitChecks();
        var rows = cluster.feed("decisions").stream()
                .filter(row -> !others.contains(id(row)))
                .toList();
        var sent = load.answers().stream().map(Roll::id).sorted().toList();
        assertThat(rows.stream().map(Roll::id).sorted().toList()).isEqualTo(sent);
        assertThat(load.answers())
                .filteredOn(answer -> answer.has("decision"))
                .map(Roll::asShownToday)
                .allMatch(new HashSet<>(rows)::contains);
        assertThat(rows)
                .filteredOn(row -> !row.required("reasons").toString().contains("timeout"))
                .hasSizeGreaterThan(rows.size() * 9 / 10)
                .allSatisfy(row -> assertThat(row.required("decision").asString())
                        .as("%s", row)
                        .isEqualTo(closesARing(id(row)) ? "hold" : "approve"));
        assertThat(cluster.feed("alerts").stream()
                        .map(alert -> alert.required("transfer").asString())
                        .filter(id -> !others.contains(id))
                        .sorted()
                        .toList())
                .isEqualTo(sent.stream().filter(Roll::closesARing).toList());
    }

    private static String id(JsonNode row) {
        return row.required("id").asString();
    }

    /** Release 0.3.0 watched nothing, and had no such list. */
    private static JsonNode asShownToday(JsonNode row) {
        var shown = (ObjectNode) row.deepCopy();
        shown.withArrayProperty("watched_reasons");
        return shown;
    }

    private static boolean closesARing(String id) {
        return Integer.parseInt(id.substring(id.indexOf('-') + 1)) % 3 == 2;
    }
}
