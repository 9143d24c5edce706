package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes start again with a third of the memory that their edges take. */
class ColdEdgesIT {
    private static final int NODES = 5;
    private static final int ROTTEN = 2;
    private static final String SEED = "78";
    private static final String SCALE = "0.0002";

    @Test
    void theyAnswerRightlyFromTheDiskAndOneWhoseRunsRotMeanwhileHeals(@TempDir Path scratch) throws Exception {
        try (var cluster = LocalCluster.up(scratch, NODES)) {
            cluster.run("generate", "--seed", SEED, "--scale", SCALE).succeeded();
            long edges = cluster.status().getFirst().edges();
            cluster.run("down").succeeded();
            var nodes = new ArrayList<LocalCluster.Running>();
            for (int node = 0; node < NODES; node++) {
                var line = NodeJvm.command(cluster.folder(), node);
                line.add(line.indexOf("-cp"), "-Dringwatch.edge.bytes=" + 8 * edges);
                nodes.add(cluster.start(node, line));
            }
            cluster.restart();

            cluster.provoke();
            zeroRuns(Path.of(cluster.status().get(ROTTEN).data(), "graph", "edges"));
            var bench = cluster.run(
                    "bench", "--seed", SEED, "--scale", SCALE, "--rate", 300, "--warm-up", 10, "--seconds", 5);
            cluster.awaitReady(ROTTEN);
            cluster.calm();

            assertThat(bench.out()).as(bench.err()).contains("3 of 3 rings alerted", " wrong=0 ");
            var rotten = nodes.get(ROTTEN);
            assertThat(Files.readString(rotten.out()) + Files.readString(rotten.err()))
                    .contains("Wrong checksum in edges-", "copies are set aside")
                    .doesNotContain("Stopping at once");
            assertThat(LocalCluster.metric(cluster.clientOf(0), "ringwatch_edge_disk_reads_total"))
                    .isPositive();
            assertThat(LocalCluster.metric(cluster.clientOf(ROTTEN), "ringwatch_edge_memory_bytes"))
                    .isLessThan(8.0 * edges);
            cluster.run("audit", "--sample", 1_000).succeeded();
            cluster.await(
                    "the disk to get the room of the damaged runs back", () -> !holdsRunsSetAside(cluster.pid(ROTTEN)));
        }
    }

    private static boolean holdsRunsSetAside(long pid) {
        try (var open = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
            for (var descriptor : open) {
                if (Files.readSymbolicLink(descriptor).toString().contains("/edges/aside-")) {
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return true; // One was closed meanwhile, so it must look again.
        }
    }

    private static void zeroRuns(Path folder) throws IOException {
        try (var runs = Files.newDirectoryStream(folder, "*.run")) {
            for (var run : runs) {
                try {
                    Files.write(run, new byte[(int) Files.size(run)], StandardOpenOption.WRITE);
                } catch (NoSuchFileException _) {
                    // It was merged away meanwhile.
                }
            }
        }
    }
}
