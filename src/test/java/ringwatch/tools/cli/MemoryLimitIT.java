package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.RingwatchClient;

/** Real nodes are told their limit, and the kernel's own peak figure shows whether they kept it. */
class MemoryLimitIT {
    private static final int NODES = 6;
    private static final int LOST = 5;
    private static final long LIMIT_BYTES = 832 << 20;
    private static final Duration REBUILD_AFTER = Duration.ofSeconds(5);
    private static final String SEED = "41";
    private static final String SCALE = "0.0002";

    /** Each is between two new accounts, whose directory stays in memory when their edges go cold. */
    private static final int MANY_ROWS = 400_000;

    /** A step that cannot lead from whole edges straight to refusals. */
    private static final int FEW_ROWS = 200_000;

    private static final int MOST_ROWS = 8_000_000;

    private LocalCluster cluster;
    private List<RingwatchClient> survivors;
    private int importedRows;

    @Test
    void throughImportsARebuildAndGrowthUntilTheyRefuseNoNodePassesItsLimit(@TempDir Path scratch) throws Exception {
        try (var reserved = new LocalCluster(scratch, NODES)) {
            cluster = reserved;
            startWithinTheLimit();
            cluster.run("generate", "--seed", SEED, "--scale", SCALE).succeeded();
            // Little enough that the survivors have room for the copies, whatever their share.
            startImport(scratch, MANY_ROWS).finish().succeeded();

            cluster.provoke();
            cluster.kill(LOST);
            cluster.await(
                    "the rebuild",
                    () -> sum("ringwatch_shards_held")
                            == 3.0 * cluster.folder().config().shards());
            importUntil(scratch, FEW_ROWS, () -> sum("ringwatch_cold_edge_bytes") > 0);
            var bench = cluster.run(
                    "bench", "--seed", SEED, "--scale", SCALE, "--rate", 300, "--warm-up", 10, "--seconds", 5);
            assertThat(bench.out()).as(bench.err()).contains("3 of 3 rings alerted", " wrong=0 ");

            loseAnotherNearTheLimit();
            importUntil(scratch, MANY_ROWS, this::allRefuse);

            assertThat(cluster.run("status").out()).contains("have outgrown its memory");
            assertThat(sum("ringwatch_memory_free_bytes")).isZero();
            assertThat(sum("ringwatch_failures_total")).isZero();
            assertThatNonePassedTheLimit();
        }
    }

    /** The survivors may decline any of its copies, so this waits only until each has taken what it will. */
    private void loseAnotherNearTheLimit() throws IOException, InterruptedException {
        survivors = survivors.subList(0, LOST - 1);
        cluster.kill(LOST - 1);
        Thread.sleep(REBUILD_AFTER.multipliedBy(3));
        cluster.await(
                "the end of the fetches",
                () -> cluster.status().stream().limit(survivors.size()).allMatch(node -> node.fetching() == 0));
        assertThatNonePassedTheLimit();
    }

    /** With their whole heaps resident, as on machines of their own. */
    private void startWithinTheLimit() throws IOException, InterruptedException {
        var hosts = String.join(",", Collections.nCopies(NODES, "127.0.0.1"));
        cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort(), "--rebuild-after", REBUILD_AFTER)
                .succeeded();
        for (int node = 0; node < NODES; node++) {
            var line = NodeJvm.command(cluster.folder(), node);
            line.addAll(
                    line.indexOf("-cp"),
                    List.of(
                            "-Dringwatch.memory.bytes=" + LIMIT_BYTES,
                            "-Xms384m",
                            "-Xmx384m",
                            "-XX:+AlwaysPreTouch",
                            "-XX:ActiveProcessorCount=1",
                            "-XX:TieredStopAtLevel=1"));
            var _ = cluster.start(node, line);
        }
        for (int node = 0; node < NODES; node++) {
            cluster.awaitReady(node);
        }
        survivors = IntStream.range(0, LOST).mapToObj(cluster::clientOf).toList();
    }

    private void importUntil(Path scratch, int rows, BooleanSupplier condition)
            throws IOException, InterruptedException {
        while (!condition.getAsBoolean()) {
            assertThat(importedRows).isLessThan(MOST_ROWS);
            var importing = startImport(scratch, rows).process();
            cluster.await("the import's end, or refusals", () -> !importing.isAlive() || allRefuse());
            importing.destroyForcibly().waitFor();
            assertThatNonePassedTheLimit();
        }
    }

    private LocalCluster.Running startImport(Path scratch, int rows) throws IOException {
        int first = importedRows;
        importedRows += rows;
        var folder = Files.createDirectory(scratch.resolve("from-" + first));
        try (var file = Files.newBufferedWriter(folder.resolve("history.csv"))) {
            file.write("id,payer,payee,amount,time\n");
            for (int row = first; row < importedRows; row++) {
                file.write("once-" + row + ",FROM" + row + ",TO" + row + ",25.00,2020-01-01T00:00:00Z\n");
            }
        }
        return cluster.spawn("import", folder);
    }

    private boolean allRefuse() {
        return survivors.stream()
                .allMatch(node -> node.get("/readyz").join().text().contains("Memory is nearly full of edges"));
    }

    private void assertThatNonePassedTheLimit() throws IOException {
        for (int node = 0; node < survivors.size(); node++) {
            var peak = Files.readAllLines(Path.of("/proc/" + cluster.pid(node) + "/status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .findAny()
                    .orElseThrow();
            assertThat(Long.parseLong(peak.replaceAll("\\D", "")) << 10)
                    .as("the peak of node %d", node)
                    .isLessThan(LIMIT_BYTES);
        }
    }

    private double sum(String series) {
        return survivors.stream()
                .mapToDouble(node -> LocalCluster.metric(node, series))
                .sum();
    }
}
