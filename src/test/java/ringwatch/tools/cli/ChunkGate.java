package ringwatch.tools.cli;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import ringwatch.tools.audit.FakeNodes;

/** Stands between an import and a cluster, and never passes on some chunks. So the import runs at full speed, and cannot end. */
public final class ChunkGate {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final List<String> HEADERS = List.of("content-type", "retry-after", "ringwatch-position");

    private final LocalCluster cluster;
    private final Set<Integer> blocked;
    private final AtomicBoolean hasBlocked = new AtomicBoolean();
    private final AtomicInteger underWay = new AtomicInteger();

    private ChunkGate(LocalCluster cluster, Set<Integer> blocked) {
        this.cluster = cluster;
        this.blocked = blocked;
    }

    /** Kills the import once it has sent a blocked chunk and the condition holds. Returns when all else that it sent is answered. */
    public static void importAndKill(
            LocalCluster cluster, Path dataSet, Set<Integer> blocked, BooleanSupplier condition)
            throws IOException, InterruptedException {
        var gate = new ChunkGate(cluster, blocked);
        try (var front = new FakeNodes(Files.createTempDirectory(dataSet.getParent(), "gate"), gate::pass)) {
            var running = cluster.spawnAlone("import", "--dir", front.dir(), dataSet);
            cluster.await(
                    "a blocked chunk",
                    () -> !running.process().isAlive() || (gate.hasBlocked.get() && condition.getAsBoolean()));
            if (!running.process().isAlive()) {
                throw new AssertionError("The import ended by itself: " + running.finish());
            }
            running.process().destroyForcibly().waitFor();
            cluster.await("the other chunks", () -> gate.underWay.get() == 0);
        }
    }

    private void pass(HttpServerRequest request, int node) {
        var _ = request.body().onSuccess(body -> {
            if (request.method().equals(HttpMethod.PUT)
                    && blocked.stream().anyMatch(chunk -> request.path().endsWith("/" + chunk))) {
                hasBlocked.set(true);
            } else {
                forward(request, body, node);
            }
        });
    }

    private void forward(HttpServerRequest request, Buffer body, int node) {
        var call = HttpRequest.newBuilder(cluster.folder().urls().get(node).resolve(request.uri()))
                .method(request.method().name(), HttpRequest.BodyPublishers.ofByteArray(body.getBytes()))
                .header("authorization", "Bearer " + cluster.folder().adminToken());
        HEADERS.stream()
                .filter(request.headers()::contains)
                .forEach(name -> call.header(name, request.getHeader(name)));
        underWay.incrementAndGet();
        var _ = HTTP.sendAsync(call.build(), HttpResponse.BodyHandlers.ofByteArray())
                .thenAccept(reply -> {
                    var response = request.response().setStatusCode(reply.statusCode());
                    HEADERS.forEach(name ->
                            reply.headers().firstValue(name).ifPresent(value -> response.putHeader(name, value)));
                    var _ = response.end(Buffer.buffer(reply.body()));
                })
                .whenComplete((_, _) -> underWay.decrementAndGet());
    }
}
