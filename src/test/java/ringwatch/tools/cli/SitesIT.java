package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.command.NodeReport;

class SitesIT {
    private static final String MAY_FAIL = "ringwatch_sites_that_may_fail";

    @Test
    void aSiteOfThreeNodesIsLostForGoodAfterARenamingAndARebuild(@TempDir Path scratch) throws Exception {
        try (var cluster = LocalCluster.up(scratch, 8, "--sites", 3, "--rebuild-after", "PT5S")) {
            var watcher = cluster.clientOf(7);
            assertThat(cluster.status()).map(NodeReport::site).containsExactly("0", "1", "2", "0", "1", "2", "0", "1");
            var load = new SteadyLoad(cluster.client(), "T");
            try (load) {
                // Site 0 then has nodes 0, 1 and 3, which all have seats.
                cluster.run("nodes site", 1, 0).succeeded();
                cluster.run("nodes site", 6, 1).succeeded();
                cluster.kill(5);
                cluster.await(
                        "the rebuild",
                        () -> copiesHeld(cluster) == 180
                                && LocalCluster.metric(watcher, "ringwatch_shards_moving") == 0);
                cluster.restart();
                cluster.await("a site may fail", () -> LocalCluster.metric(watcher, MAY_FAIL) == 1);

                for (int node : List.of(0, 1, 3)) {
                    cluster.kill(node);
                }
                int before = load.answers().size();
                cluster.await("further answers", () -> load.answers().size() > before + 100);
                cluster.await("the warning", () -> LocalCluster.metric(watcher, MAY_FAIL) == 0);
                assertThat(cluster.run("nodes remove", 0, 1, 3).err()).contains("declare each lost");
                assertThat(cluster.run("status").out()).contains("No node of site 0 answers");

                assertThat(cluster.run("nodes lost", "--site", "west").err()).contains("No node is in site 'west'");
                assertThat(cluster.run("nodes lost", 0, 2).err()).contains("Node 2 is still running");
                cluster.run("nodes lost", "--site", 0).succeeded();
                cluster.run("nodes remove", 0, 1, 3).succeeded();
            }

            assertThat(cluster.feed("decisions")).hasSameSizeAs(load.answers());
            cluster.run("audit").succeeded();
        }
    }

    private static int copiesHeld(LocalCluster cluster) {
        return cluster.status().stream().mapToInt(NodeReport::shards).sum();
    }
}
