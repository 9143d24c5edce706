package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;

/** The log loses its majority for a while, and the fixture is not told. */
class LongDeadlineIT {
    @TempDir
    Path scratch;

    @Test
    void aStallWithinTheDeadlineCostsNoTimeoutAndNoRefusal() throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            var node = cluster.clientOf(0);
            signalThree(cluster, "STOP");
            var early = oneOfEachKind(node, "E");
            Thread.sleep(Duration.ofSeconds(4));
            var late = oneOfEachKind(node, "L");
            signalThree(cluster, "CONT");

            for (var replies : List.of(early, late)) {
                assertThat(replies).map(reply -> reply.join().status()).containsOnly(200);
                assertThat(replies.getFirst().join().text()).contains("approve");
            }
        }
    }

    @Test
    void aLongerOneCostsBothAndFailsTheTestThatMetIt() throws Exception {
        var cluster = LocalCluster.up(scratch, 5);
        try {
            var node = cluster.clientOf(0);
            signalThree(cluster, "STOP");
            var _ = node.submit(SteadyLoad.transfer("early", "A", "B"));
            cluster.await("node 0 to notice", () -> LocalCluster.metric(node, "ringwatch_ready") == 0);
            var refused = List.of(node.submit(SteadyLoad.transfer("late", "A", "B")), node.get("/v1/totals"));
            assertThat(refused).map(reply -> reply.join().status()).containsExactly(429, 503);
            signalThree(cluster, "CONT");
            cluster.await("the timeout", () -> LocalCluster.metric(node, "ringwatch_timeouts_total") > 0);
        } finally {
            assertThatThrownBy(cluster::close).hasMessageContainingAll("timeouts_total", "refusals_total", "503");
        }
    }

    private static List<CompletableFuture<Reply>> oneOfEachKind(RingwatchClient node, String name) {
        return List.of(
                node.submit(SteadyLoad.transfer(name, "A", "B")),
                node.post("/v1/tokens", "{\"name\":\"%s\",\"role\":\"bank\"}".formatted(name)),
                node.get("/v1/totals"));
    }

    private static void signalThree(LocalCluster cluster, String name) throws IOException, InterruptedException {
        for (int node = 2; node < 5; node++) {
            cluster.signal(name, node);
        }
    }
}
