package ringwatch.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends each call once, to just the node that the caller names. Any thread may call. */
public final class SingleCalls implements AutoCloseable {
    private static final int MAX_CONNECTIONS_TO_A_NODE = 256;

    private final Vertx vertx = Connections.newLoop();
    private final Context loop = vertx.getOrCreateContext();
    private final HttpClient http;

    /** Owned by the loop. */
    private final Map<URI, NodeUrl> nodes = new HashMap<>();

    /** With an authority, it speaks TLS. */
    public SingleCalls(Optional<Path> authority) {
        http = vertx.httpClientBuilder()
                .with(Connections.options(authority).setSsl(authority.isPresent()))
                .with(new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS_TO_A_NODE))
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    /** Fails with a {@code TimeoutException} once patience has run out, and then closes its connection, which may be dead. */
    public CompletableFuture<Reply> post(URI node, String path, String token, byte[] body, long patienceNanos) {
        var reply = new CompletableFuture<Reply>().orTimeout(patienceNanos, NANOSECONDS);
        var options = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setURI(path)
                .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/octet-stream");
        loop.runOnContext(_ -> nodes.computeIfAbsent(node, url -> new NodeUrl(http, url))
                .request(options)
                .compose(request -> send(request.exceptionHandler(_ -> {}), node, body, reply))
                .onComplete(reply::complete, reply::completeExceptionally));
        return reply;
    }

    private static Future<Reply> send(
            HttpClientRequest request, URI node, byte[] body, CompletableFuture<Reply> reply) {
        var _ = reply.whenComplete((_, failure) -> {
            if (failure != null) {
                var _ = request.connection().close();
            }
        });
        if (reply.isDone()) {
            return Future.failedFuture("it was given up");
        }
        return request.send(Buffer.buffer(body))
                .compose(response ->
                        response.body().map(bytes -> new Reply(response.statusCode(), bytes.getBytes(), node, 0, 0)));
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
