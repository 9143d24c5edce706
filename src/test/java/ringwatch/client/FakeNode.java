package ringwatch.client;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** Answers the question for the position that goes before a change, which is then a probe. If null, the script does. */
    public volatile @Nullable Handler<Seen> position = call -> call.answer(200, "{}");

    private final URI url;
    private final AtomicLong nanos = new AtomicLong(System.nanoTime());

    public FakeNode(Handler<Seen> script) {
        var options = new HttpServerOptions();
        options.getInitialSettings().setMaxConcurrentStreams(4096);
        int port = vertx.createHttpServer(options)
                .requestHandler(request -> request.body().onSuccess(body -> {
                    var call = new Seen(request, body);
                    var probe = probeAt(request.path());
                    if (probe == null) {
                        seen.add(call);
                    }
                    met.add(request.connection());
                    if (!frozen && !dead.contains(request.connection())) {
                        (probe == null ? script : probe).handle(call);
                    }
                }))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        url = URI.create("http://127.0.0.1:" + port);
    }

    private @Nullable Handler<Seen> probeAt(String path) {
        if (path.startsWith("/v1")) {
            return path.equals("/v1/committed") ? position : null;
        }
        return call -> call.answer(isReady || !path.equals("/readyz") ? probeStatus : 503, "{}");
    }

    /** Nothing on the connections that are open now is ever answered. New ones work. */
    public void loseConnections() {
        dead = Set.copyOf(met);
    }

    void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    void startClock() {
        vertx.setPeriodic(10, _ -> pass(Duration.ofMillis(10)));
    }

    /** The clocks of these nodes stand still until a test moves them, so that none seems frozen because a thread was held up. */
    static Function<URI, LongSupplier> clocks(FakeNode... nodes) {
        return url -> Stream.of(nodes)
                .filter(node -> node.url.equals(url))
                .<LongSupplier>map(node -> node.nanos::get)
                .findFirst()
                .orElse(System::nanoTime);
    }

    /** It goes by their {@link #clocks}. */
    static RingwatchClient clientOf(FakeNode... nodes) {
        return new RingwatchClient(settings(nodes), false, HttpVersion.HTTP_2, clocks(nodes));
    }

    public static ClientSettings settings(FakeNode... nodes) {
        return new ClientSettings(Stream.of(nodes).map(node -> node.url).toList(), "secret", Optional.empty())
                .overwriting();
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
