package ringwatch.serve.api;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadEventLoop;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.net.Doorway;
import ringwatch.client.GatheredWrites;

/** One event loop's share of the connections. As an executor it runs a task on that loop, at once if it is there already. */
final class Listener extends VerticleBase implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int SWEEPS_PER_PATIENCE = 10;

    /** What all listeners of a server have in common. */
    record Shared(
            Routes routes,
            Authenticator authenticator,
            Limits limits,
            Budget budget,
            long overflowBytes,
            Doorway doorway,
            Workers workers,
            HttpMetrics metrics,
            PositionHeader positions,
            LongSupplier lastPosition) {}

    final Overflow overflow;
    final TokenHashes tokenHashes = new TokenHashes();

    private final Shared shared;
    private final HttpServerOptions options;
    private final Set<Exchange> open = new HashSet<>();
    private volatile @Nullable HttpServer server;
    private @Nullable Turns turns;
    private @Nullable Strangers strangers;

    Listener(Shared shared, HttpServerOptions options) {
        this.shared = shared;
        this.options = options;
        this.overflow = new Overflow(shared.budget(), shared.overflowBytes());
    }

    static Channel channelOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }

    @Override
    public Future<?> start() {
        var loop = (SingleThreadEventLoop) ((ContextInternal) context).nettyEventLoop();
        turns = new Turns(loop);
        strangers = new Strangers(loop);
        var patience = shared.limits().patience();
        vertx.setPeriodic(patience.toMillis() / SWEEPS_PER_PATIENCE, _ -> {
            long since = System.nanoTime() - patience.toNanos();
            List.copyOf(open).forEach(exchange -> exchange.dropIfStuckSince(since));
        });
        return vertx.createHttpServer(options)
                .connectionHandler(
                        connection -> GatheredWrites.enable(connection.exceptionHandler(Listener::onBrokenConnection)))
                .exceptionHandler(Listener::onBrokenConnection)
                .invalidRequestHandler(Listener::onMalformedRequest)
                .requestHandler(this::onRequest)
                .listen()
                .onSuccess(listening -> server = listening);
    }

    /** From any thread. Takes no more connections, and closes each once its requests are answered. */
    Future<Void> drain(Duration patience) {
        return Objects.requireNonNull(server).shutdown(patience);
    }

    @Override
    public void execute(Runnable task) {
        if (Context.isOnEventLoopThread() && context.equals(Vertx.currentContext())) {
            task.run();
        } else {
            context.runOnContext(_ -> task.run());
        }
    }

    /** A small write has come or been answered. */
    void onLightWork() {
        Objects.requireNonNull(turns).onWork();
    }

    Strangers strangers() {
        return Objects.requireNonNull(strangers);
    }

    void forget(Exchange exchange) {
        open.remove(exchange);
        overflow.release(exchange);
    }

    private void onRequest(HttpServerRequest request) {
        var exchange = new Exchange(this, shared, request);
        open.add(exchange);
        exchange.begin();
    }

    private static void onMalformedRequest(HttpServerRequest request) {
        var reply = new Problem(400, "HTTP: malformed, or the request line or the headers are too long").reply();
        request.response()
                .setStatusCode(reply.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, reply.contentType())
                .end(Buffer.buffer(reply.body()))
                .onComplete(_ -> request.connection().close());
    }

    static void onBrokenConnection(Throwable cause) {
        LOG.debug("A client's connection broke", cause);
    }
}
