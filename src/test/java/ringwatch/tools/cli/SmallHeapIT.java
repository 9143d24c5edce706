package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with the least heap that the launcher gives. */
class SmallHeapIT {
    private static final int LATE = 4;

    @Test
    void itCatchesUpWithAnImportThatItMissed(@TempDir Path scratch) throws Exception {
        var data = Files.createDirectory(scratch.resolve("data"));
        try (var out = Files.newBufferedWriter(data.resolve("history.csv"))) {
            out.write("id,payer,payee,amount,time\n");
            for (int i = 0; i < 3_000_000; i++) {
                out.write("H" + i + ",A" + i + ",B" + i + ",100,2026-01-01T00:00:01Z\n");
            }
        }
        try (var cluster = LocalCluster.up(scratch, 5)) {
            cluster.kill(LATE);
            cluster.run("import", data).succeeded();

            var node = cluster.startWithHeap(LATE, NodeJvm.MIN_HEAP_MIB);
            cluster.await(
                    "the node to catch up or end",
                    () -> !node.process().isAlive()
                            || cluster.status().get(LATE).ready());

            assertThat(node.process().isAlive())
                    .as(Files.readString(node.out()))
                    .isTrue();
        }
    }
}
