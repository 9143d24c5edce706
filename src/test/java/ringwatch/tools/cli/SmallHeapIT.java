package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.RingwatchClient;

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

    @Test
    void itChecksPaymentsToAHubWhoseEdgesWouldFillIt(@TempDir Path scratch) throws Exception {
        var data = Files.createDirectory(scratch.resolve("data"));
        Files.writeString(data.resolve("flags.csv"), "subject,flag\nMULE,mule\n");
        try (var out = Files.newBufferedWriter(data.resolve("history.csv"))) {
            out.write("id,payer,payee,amount,time\nM,MULE,FRIEND,5,2026-01-01T00:00:00Z\n");
            for (int i = 0; i < 5_000_000; i++) {
                out.write("H" + i + ",A" + i + ",HUB,100,2026-01-01T00:00:01Z\n");
            }
        }
        try (var cluster = LocalCluster.up(scratch, 5)) {
            cluster.run("import", data).succeeded();
            cluster.run("down").succeeded();
            var nodes = new ArrayList<LocalCluster.Running>();
            for (int id = 0; id < 5; id++) {
                nodes.add(cluster.startWithHeap(id, NodeJvm.MIN_HEAP_MIB));
            }
            for (int id = 0; id < 5; id++) {
                cluster.awaitReady(id);
            }
            BooleanSupplier oneEnded =
                    () -> nodes.stream().anyMatch(node -> !node.process().isAlive());

            cluster.await("the hub to be paid", () -> oneEnded.getAsBoolean() || pays(cluster.client(), "ANNA", "HUB"));
            cluster.await("its check to end", () -> oneEnded.getAsBoolean() || owesNoCheck(cluster));

            for (int id = 0; id < 5; id++) {
                var node = nodes.get(id);
                assertThat(node.process().isAlive())
                        .as(Files.readString(node.out()))
                        .isTrue();
                var client = cluster.clientOf(id);
                var payer = "BEN" + id;
                cluster.await("node " + id + " to serve others", () -> pays(client, payer, "CARL"));
            }
        }
    }

    private static boolean pays(RingwatchClient client, String payer, String payee) {
        var transfer = SteadyLoad.transfer("from-" + payer, payer, payee);
        return client.submit(transfer)
                .handle((reply, failure) -> failure == null && reply.status() < 300)
                .join();
    }

    private static boolean owesNoCheck(LocalCluster cluster) {
        try {
            return LocalCluster.metric(cluster.client(), "ringwatch_owed_checks") == 0;
        } catch (CompletionException nodeIsGone) {
            return false;
        }
    }
}
