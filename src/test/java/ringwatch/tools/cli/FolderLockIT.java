package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.Tokens;

/** Commands that meet on one folder take turns. The test itself plays the one that came first. */
class FolderLockIT {
    private static final Blueprint FIVE_NODES = Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT);

    @TempDir
    Path scratch;

    @ParameterizedTest
    @ValueSource(strings = {"up", "init --hosts a,b,c,d,e"})
    void aSecondCreationIsRefusedAndSpoilsNothing(String command) throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            var folder = cluster.folder();
            LocalCluster.Running second;
            try (var _ = folder.lock()) {
                second = cluster.spawn(command, "--base-port", cluster.basePort());
                awaitBlocked(second.process());
                folder.complete(folder.prepare(FIVE_NODES, 1, FIVE_NODES.shards(), null), false);
            }

            assertThat(second.finish().err()).contains("already holds a cluster");
            assertThat(Tokens.hash(folder.adminToken()))
                    .isEqualTo(folder.config().adminTokenHash());
        }
    }

    @Test
    void downWaitsForAnUpThatIsStartingNodes() throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            cluster.folder().create(FIVE_NODES);
            LocalCluster.Running down;
            try (var _ = cluster.folder().lock()) {
                down = cluster.spawn("down");
                awaitBlocked(down.process());
            }

            down.finish().succeeded();
        }
    }

    @Test
    void anUpThatBeginsDuringADownWaitsForItAndStartsEveryNode() throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            var first = ProcessHandle.of(cluster.pid(0)).orElseThrow();
            long frozen = cluster.pid(4);
            cluster.freeze(4);
            var down = cluster.spawn("down");
            cluster.await("a node to stop", () -> first.info().command().isEmpty());

            cluster.run("up", "--wait", 180).succeeded();

            assertThat(down.finish().succeeded().out()).contains("Nodes stopped: 5");
            assertThat(cluster.pid(4)).isNotEqualTo(frozen);
        }
    }

    @Test
    void downStopsNodesWithoutALockThatIsHeldForGoodOrCannotBeWritten() throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            var folder = cluster.folder();
            folder.create(Blueprint.loopback(5, cluster.basePort()));
            cluster.start(0);
            try (var _ = folder.lock()) {
                assertThat(cluster.run("down").succeeded().out()).contains("Nodes stopped: 1");
            }

            cluster.start(0);
            // Root may write any file, but nobody can open a folder for writing.
            Files.delete(folder.lockFile());
            Files.createDirectory(folder.lockFile());
            assertThat(cluster.run("down").succeeded().out()).contains("Nodes stopped: 1");
        }
    }

    /** The kernel lists a process that waits for a lock behind an arrow. */
    private static void awaitBlocked(Process process) throws IOException, InterruptedException {
        while (Files.readAllLines(Path.of("/proc/locks")).stream()
                .noneMatch(line -> line.contains("->") && line.contains(" " + process.pid() + " "))) {
            assertThat(process.isAlive()).as("the command waits for its turn").isTrue();
            Thread.sleep(50);
        }
    }
}
