package ringwatch.client;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** An HTTP server on loopback whose answers a test scripts. It answers health probes itself. */
public final class FakeNode implements AutoCloseable {
    /** One call that is no probe. */
    public record Seen(HttpServerRequest request, Buffer body) {
        public void answer(int status, String text) {
            var _ = request.response().setStatusCode(status).end(text);
        }

        /** As a node itself reports a failure, and no proxy does. */
        public void problem(int status) {
            request.response().putHeader("content-type", "application/problem+json");
            answer(status, "{}");
        }
    }

    public final List<Seen> seen = new CopyOnWriteArrayList<>();
    public final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
    private final Set<HttpConnection> met = ConcurrentHashMap.newKeySet();
    private volatile Set<HttpConnection> dead = Set.of();
    public volatile boolean frozen;
    public volatile boolean isReady = true;
    public volatile int probeStatus = 200;
    private final URI url;

    public FakeNode(Handler<Seen> script) {
        var options = new HttpServerOptions();
        options.getInitialSettings().setMaxConcurrentStreams(4096);
        int port = vertx.createHttpServer(options)
                .requestHandler(request -> request.body().onSuccess(body -> {
                    var call = new Seen(request, body);
                    boolean probe = !request.path().startsWith("/v1");
                    if (!probe) {
                        seen.add(call);
                    }
                    met.add(request.connection());
                    if (!frozen && !dead.contains(request.connection())) {
                        (probe
                                        ? (Handler<Seen>) it -> it.answer(
                                                isReady || !request.path().equals("/readyz") ? probeStatus : 503, "{}")
                                        : script)
                                .handle(call);
                    }
                }))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        url = URI.create("http://127.0.0.1:" + port);
    }

    /** Nothing on the connections that are open now is ever answered. New ones work. */
    public void loseConnections() {
        dead = Set.copyOf(met);
    }

    public static ClientSettings settings(FakeNode... nodes) {
        return new ClientSettings(Stream.of(nodes).map(node -> node.url).toList(), "secret", Optional.empty());
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
