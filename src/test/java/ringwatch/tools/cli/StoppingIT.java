package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** That no transfer times out is for the simulator to show: on a busy machine some do, restart or not. */
class StoppingIT {
    @Test
    void aLeaderHandsOverOnSigtermAndALostMachineNeedNotBeWaitedFor(@TempDir Path scratch) throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            int leader;
            var load = new SteadyLoad(cluster.client(), "T");
            try (load) {
                cluster.await("some rings", () -> load.answers().size() > 200);
                // As late as can be: on a small machine the lead also moves by itself.
                leader = cluster.leader();
                ProcessHandle.of(cluster.pid(leader)).orElseThrow().destroy();
                cluster.await("its end", () -> cluster.status().get(leader).pid() == null);
            }
            var log = new LocalNodes(cluster.folder(), new PrintWriter(Writer.nullWriter())).logFile(leader);
            assertThat(log).content().contains("passes the lead", "has stopped");

            // A member that was killed must hear from all the others, or from three that are running already.
            assertThat(cluster.run("nodes lost", (leader + 1) % 5).err()).contains("still running");
            var left =
                    IntStream.range(0, 5).filter(node -> node != leader).boxed().toList();
            for (int node : left) {
                cluster.kill(node);
            }
            for (int node : left) {
                cluster.start(node);
            }
            cluster.await(
                    "the wait for the lost one",
                    () -> left.stream()
                            .allMatch(node -> String.valueOf(
                                            cluster.status().get(node).problem())
                                    .endsWith("[" + leader + "]")));
            cluster.run("nodes lost", leader).succeeded();

            for (int node : left) {
                cluster.awaitReady(node);
            }

            // The operator's word has ended with those processes, and after a planned stop it is not needed.
            cluster.run("down").succeeded();
            for (int node : left) {
                cluster.start(node);
            }
            for (int node : left) {
                cluster.awaitReady(node);
            }
            assertThat(cluster.feed("decisions"))
                    .containsAll(load.answers().stream()
                            .filter(answer -> answer.has("decision"))
                            .toList());
        }
    }
}
