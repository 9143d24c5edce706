package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadMemberIT {
    /** Of five, the dead one must have been declared lost at some time. Of six, nobody is told anything. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void theOthersGoOnAfterAllWereKilled(int nodes, @TempDir Path scratch) throws Exception {
        try (var cluster = LocalCluster.up(scratch, nodes)) {
            assertThat(cluster.status()).allMatch(node -> node.log() != null);
            var load = new SteadyLoad(cluster.client(), "T");
            try (load) {
                cluster.await("answers", () -> load.answers().size() > 50);
            }
            cluster.kill(0);
            if (nodes == 5) {
                cluster.run("nodes lost", 0).succeeded();
            }

            for (int node = 1; node < nodes; node++) {
                cluster.kill(node);
            }
            for (int node = 1; node < nodes; node++) {
                cluster.start(node);
            }

            for (int node = 1; node < nodes; node++) {
                cluster.awaitReady(node);
            }
            assertThat(cluster.feed("decisions")).hasSameSizeAs(load.answers());
        }
    }
}
