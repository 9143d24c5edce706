package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import ringwatch.base.loop.Deadline;
import ringwatch.tools.cli.LocalCluster;

/** Makes real timeouts, by taking the log's majority away for longer than the deadline. */
final class Stall {
    private Stall() {}

    /** The request comes just after the stall has begun, before its node can know. Their late checks have ended when this returns, and have released none. */
    static void timeOut(LocalCluster cluster, String... transfers) throws Exception {
        timeOut(cluster, 0, transfers);
    }

    /** The same while so many streams each send node 0 one request after another. */
    static void timeOut(LocalCluster cluster, int streams, String... transfers) throws Exception {
        var sender = Caller.adminAt(cluster, 0);
        if (sender.get("/v1/rules").ok().get("release_clean_timeouts").asBoolean()) {
            sender.overwrite("/v1/rules", "{'release_clean_timeouts':false}").ok();
        }
        var lines = around(
                        cluster,
                        Deadline.LONGEST.plusMillis(500),
                        streams,
                        List.of(() -> sender.once().submitLines(transfers)))
                .getFirst()
                .lines();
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

    /** Sends node 0 the requests of transfers in one stall. Its length counts from their arrival, as their deadline does. */
    static List<Caller.Got> around(LocalCluster cluster, Duration length, int streams, List<Supplier<Caller.Got>> calls)
            throws Exception {
        var receiver = cluster.clientOf(0);
        receiver.get("/v1/committed").join().orThrow();
        for (int node = 2; node < 5; node++) {
            cluster.freeze(node);
        }
        var answers = calls.stream()
                .map(call -> CompletableFuture.supplyAsync(call, Thread::startVirtualThread))
                .toList();
        cluster.await(
                "the requests to arrive",
                () -> LocalCluster.metric(receiver, "ringwatch_open_transfer_requests") == streams + calls.size());
        Thread.sleep(length);
        for (int node = 2; node < 5; node++) {
            cluster.thaw(node);
        }
        var got = answers.stream().map(CompletableFuture::join).toList();
        awaitItsEnd(cluster);
        return got;
    }

    /** A node may say that it is ready, and yet lose touch before the log is back. Once it has answered a read, that is over. */
    static void awaitItsEnd(LocalCluster cluster) throws InterruptedException {
        for (int node = 0; node < 5; node++) {
            var reader = Caller.adminAt(cluster, node).once();
            cluster.await(
                    "a read at node " + node, () -> reader.get("/v1/totals").status() == 200);
        }
        for (int node = 0; node < 5; node++) {
            cluster.awaitReady(node);
        }
    }
}
