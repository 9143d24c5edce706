package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Evidence;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.tools.command.NodeClaim;

/** That no transfer times out is for the simulator to show: on a busy machine some do, restart or not. */
class RollingUpgradeIT {
    private static final int NODES = 5;

    private LocalCluster cluster;
    private NextRelease next;
    private Roll roll;

    @Test
    void nodesTakeTheNextFormatUnderLoadAndCanGoBackUntilItIsFinished(@TempDir Path scratch) throws Exception {
        next = new NextRelease(scratch.resolve("next"));
        cluster = LocalCluster.up(scratch, NODES);
        try (var _ = cluster) {
            roll = new Roll(cluster, node -> next.running(NodeJvm.command(cluster.folder(), node)));
            try (var _ = roll) {
                var goneBack = goForwardAndBack();
                goForwardAndFinish(goneBack);
                tryToGoBack(cluster.leader());
            }

            roll.assertEveryRowIsRight(List.of());
            cluster.run("audit").succeeded();
            assertThat(cluster.run("backup", scratch.resolve("backup")).err())
                    .contains("is in format " + NextRelease.FORMAT);
        }
    }

    /** The first to go back is killed, and then follows a leader of the next release. The second is that leader. */
    private List<Integer> goForwardAndBack() throws Exception {
        for (int node = 0; node < NODES; node++) {
            roll.restart(node, NextRelease.VERSION);
        }
        int leader = cluster.leader();
        int killed = (leader + 1) % NODES;
        cluster.kill(killed);
        roll.assertCannotFinish("node " + killed + " does not answer");
        roll.start(killed, Release.VERSION);
        roll.assertCannotFinish("node " + killed + " runs " + Release.VERSION);
        roll.restart(leader, Release.VERSION);
        return List.of(killed, leader);
    }

    private void goForwardAndFinish(List<Integer> nodes) throws Exception {
        for (int node : nodes) {
            roll.restart(node, NextRelease.VERSION);
        }
        assertThat(cluster.run("upgrade").succeeded().out())
                .contains(NextRelease.VERSION, "is in format " + Formats.NEWEST, "raises it to " + NextRelease.FORMAT);
        for (int time = 0; time < 2; time++) {
            assertThat(cluster.run("upgrade", "--finish").succeeded().out())
                    .contains("is in format " + NextRelease.FORMAT);
        }
        roll.awaitMoreRows();
        assertThat(cluster.client().get("/metrics").join().text())
                .contains(
                        "ringwatch_build_info{version=\"" + NextRelease.VERSION + "\"} 1",
                        "ringwatch_format " + NextRelease.FORMAT);
    }

    private void tryToGoBack(int node) throws Exception {
        roll.stop(node);
        var data = new NodeClaim(cluster.folder(), node).data();
        for (var grown : List.of(Envelope.class, Checkpoint.class, Evidence.class)) {
            assertThat(holds(data, NextRelease.markOf(grown))).as("%s", grown).isTrue();
        }
        var before = listing(data);

        var refused = cluster.start(node).finish();

        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains(data + " is in format " + NextRelease.FORMAT);
        assertThat(listing(data)).isEqualTo(before);
        roll.start(node, NextRelease.VERSION);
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
