package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.loop.Deadline;
import ringwatch.tools.cli.LocalCluster;

/** Makes real timeouts, by taking the log's majority away for longer than the deadline. */
final class Stall {
    private Stall() {}

    /** The request comes just after the stall has begun, before its node can know. Their late checks have ended when this returns. */
    static void timeOut(LocalCluster cluster, String... transfers) throws Exception {
        var sender = Caller.adminAt(cluster, 0);
        sender.get("/v1/committed").ok();
        for (int node = 2; node < 5; node++) {
            cluster.freeze(node);
        }
        var answer =
                CompletableFuture.supplyAsync(() -> sender.once().submitLines(transfers), Thread::startVirtualThread);
        Thread.sleep(Deadline.LONGEST.plusMillis(500));
        for (int node = 2; node < 5; node++) {
            cluster.thaw(node);
        }
        var lines = answer.join().lines();
        awaitItsEnd(cluster);
        cluster.awaitChecks();
        assertThat(lines)
                .extracting(line -> sender.get("/v1/transfers/" + line.get("id").asString())
                        .ok()
                        .at("/reasons")
                        .valueStream()
                        .map(reason -> reason.asString())
                        .toList())
                .allSatisfy((List<String> reasons) -> assertThat(reasons).contains("timeout"));
    }

    static void awaitItsEnd(LocalCluster cluster) throws InterruptedException {
        for (int node = 0; node < 5; node++) {
            cluster.awaitReady(node);
        }
    }
}
