package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.command.NodeReport;

/** The cluster is a restored one, so its shards are all that has its past: no replay of the log can make up for them. */
class RottenBlocksIT {
    private static final int NODES = 5;
    private static final int TRANSFERS = 10_000;

    @Test
    void aRottenBlockOnEveryNodeAtOnceLosesNothing(@TempDir Path scratch) throws Exception {
        var backup = scratch.resolve("backup");
        try (var first = LocalCluster.up(scratch.resolve("first"), NODES)) {
            var lines = IntStream.range(0, TRANSFERS)
                    .mapToObj(i -> SteadyLoad.transfer("T" + i, "A" + i, "B" + i))
                    .toList();
            first.client().submitLines(lines).join().orThrow();
            first.run("backup", backup).succeeded();
        }
        try (var cluster = LocalCluster.up(scratch.resolve("second"), NODES, "--restore", backup)) {
            var rows = cluster.feed("decisions");
            var folders = cluster.status().stream().map(NodeReport::data).toList();
            cluster.run("down").succeeded();
            var shards = new HashSet<String>();
            for (int node = 0; node < NODES; node++) {
                rotAnotherShard(Path.of(folders.get(node), "graph", node % 2 == 0 ? "edges" : "facts"), shards);
            }

            cluster.restart();

            assertThat(cluster.feed("decisions")).hasSize(TRANSFERS).isEqualTo(rows);
            assertThat(cluster.status().stream().mapToLong(NodeReport::edges).sum())
                    .isEqualTo(6L * TRANSFERS);
            cluster.run("audit").succeeded();
        }
    }

    private static void rotAnotherShard(Path store, Set<String> shards) throws IOException {
        try (var files = Files.list(store)) {
            var file = files.filter(
                            each -> each.toString().matches(".*\\.(run|facts)") && !shards.contains(shardOf(each)))
                    .max(Comparator.comparingLong(each -> each.toFile().length()))
                    .orElseThrow();
            shards.add(shardOf(file));
            var bytes = Files.readAllBytes(file);
            bytes[bytes.length - 9] ^= 1;
            Files.write(file, bytes);
        }
    }

    private static String shardOf(Path file) {
        return file.getFileName().toString().split("-", -1)[1];
    }
}
