package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import io.netty.channel.Channel;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Grant;
import ringwatch.base.net.Doorway;
import ringwatch.pipeline.ingest.Author;
import ringwatch.serve.query.Read;

/** One request, from its headers to the last byte of its reply. Owned by its connection's thread. */
final class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    /** All who need no token share one worker's queue. No token has this name. */
    private static final String ANYONE = ":anyone";

    private enum Stage {
        READING,
        HANDLING,
        REPLYING
    }

    private final Listener listener;
    private final Listener.Shared shared;
    private final HttpServerRequest request;
    private final Body body;
    private final RequestMemory memory;
    private Stage stage = Stage.READING;
    private long stageBeganNanos = System.nanoTime();
    private String routeName = "none";
    private boolean bodyAskedFor;
    private boolean endedUnidentified;
    private boolean isLight;
    private boolean isFinished;

    private volatile boolean hasHungUp;

    /** It may be revoked while the body is on its way, and this node's own state may have been behind. */
    private @Nullable String trustedTokenHash;

    Exchange(Listener listener, Listener.Shared shared, HttpServerRequest request) {
        this.listener = listener;
        this.shared = shared;
        this.request = request;
        this.body = new Body(BodyType.of(request.getHeader(HttpHeaders.CONTENT_TYPE)));
        this.memory = new RequestMemory(shared.budget(), request);
    }

    void begin() {
        request.exceptionHandler(_ -> onClientGone());
        request.response().closeHandler(_ -> onHungUp());
        whileReading(() -> {
            var route = shared.routes().find(request.method().name(), String.valueOf(request.path()));
            routeName = route.template();
            if (route.access() == Access.ANYONE) {
                handleForAnyone(route);
            } else {
                identify(route, Authenticator.tokenHash(request.getHeader(HttpHeaders.AUTHORIZATION)));
            }
        });
    }

    /** Drops the connection if it is the client that has kept this waiting since before the given time. */
    void dropIfStuckSince(long nanos) {
        if (stage != Stage.HANDLING && stageBeganNanos - nanos < 0) {
            drop();
        }
    }

    void drop() {
        stage = Stage.REPLYING;
        Doorway.drop(channel());
        finish();
    }

    /** None of these calls takes a body, and each either answers at once or goes to the workers itself. */
    private void handleForAnyone(Routes.Route route) {
        enter(Stage.HANDLING);
        listener.overflow.hold(this, memory.requestBytes);
        var workers = shared.workers().of(ANYONE);
        try {
            route.handler()
                    .handle(new Call(
                            request,
                            route,
                            null,
                            body,
                            stageBeganNanos,
                            memory.lease(),
                            workers,
                            workers,
                            this::isWaiting,
                            null))
                    .whenCompleteAsync(
                            (reply, failure) -> send(reply != null ? rationed(reply) : replyTo(failure)), listener);
        } catch (RuntimeException e) {
            send(replyTo(e));
        }
    }

    /** Scrapes and health checks are never refused. */
    private Reply rationed(Reply reply) {
        boolean isFile = reply.body().length > RequestMemory.REQUEST_BYTES && !routeName.equals(NodeRoutes.METRICS);
        return isFile && !Strangers.mayFetch(channel(), reply.body().length)
                ? Problem.unavailable("this connection has fetched too many files")
                        .reply()
                : reply;
    }

    private void identify(Routes.Route route, String tokenHash) {
        var known = shared.authenticator().known(tokenHash);
        if (known instanceof Read.Unavailable<Grant> && route.access() == Access.ANALYST_OR_UNKNOWN) {
            handleForAnyone(route);
            return;
        } else if (known instanceof Read.Found<Grant>(Grant grant)) {
            admit(route, grant);
            return;
        }
        // The body is read meanwhile, at the cost of all unknown tokens.
        // Paused, it would queue where nothing counts it.
        claim(memory.requestBytes);
        request.handler(this::onPiece);
        request.endHandler(_ -> endedUnidentified = true);
        var _ = shared.authenticator()
                .lookUp(tokenHash)
                .thenAcceptAsync(read -> whileReading(() -> admit(route, inForce(read))), listener);
    }

    private void admit(Routes.Route route, Grant grant) {
        trustedTokenHash = grant.tokenHash();
        shared.doorway().keep(channel());
        if (!route.access().admits(grant.role())) {
            var role = grant.role().name().toLowerCase(Locale.ROOT);
            throw new Problem(403, "Authorization: the role " + role + " may not " + route.method() + " " + routeName);
        }
        readBody(route, grant);
    }

    private void readBody(Routes.Route route, Grant grant) {
        var encoding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw new Problem(415, "Content-Encoding: got " + BadInput.shown(encoding) + ", expected none");
        }
        var declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        long length = declared == null ? 0 : Long.parseLong(declared);
        body.type().checkSize(length);
        boolean small = declared == null ? body.type() == BodyType.JSON : length <= Body.SMALL_BYTES;
        var lane = isRead() ? Budget.Lane.READS : small ? Budget.Lane.SMALL_WRITES : Budget.Lane.LARGE_WRITES;
        requireRoom(memory.tryMoveTo(grant.name(), lane));
        if (endedUnidentified) {
            handle(route, grant);
            return;
        }
        request.handler(this::onPiece);
        request.endHandler(_ -> whileReading(() -> handle(route, grant)));
        if (waitsToSendBody()) {
            bodyAskedFor = true;
            request.response().writeContinue();
        }
    }

    private void onPiece(Buffer piece) {
        whileReading(() -> {
            claim(RequestMemory.bytesOf(piece));
            body.add(piece);
        });
    }

    private void handle(Routes.Route route, Grant grant) {
        checkNotRevoked();
        enter(Stage.HANDLING);
        if (isRead() || isTransfers() || request.getHeader(POSITION_HEADER) != null) {
            run(route, grant, null);
        } else {
            var _ = SignOfLife.watch(request, shared.lastPosition().getAsLong())
                    .thenAcceptAsync(watch -> runIf(watch, route, grant), listener);
        }
    }

    private void runIf(Optional<Author.Watch> watch, Routes.Route route, Grant grant) {
        try {
            if (watch.isEmpty()) {
                throw Problem.refused("the request may have been held up, and its sender shows no sign of life");
            }
            run(route, grant, watch.get());
        } catch (RuntimeException e) {
            send(replyTo(e));
        }
    }

    private void run(Routes.Route route, Grant grant, Author.@Nullable Watch watch) {
        var workers = shared.workers().of(grant.name());
        isLight = !isRead() && body.isLight() && !workers.isSloppy();
        if (isLight) {
            listener.onLightWork();
        }
        var call = new Call(
                request,
                route,
                grant,
                body,
                stageBeganNanos,
                memory.lease(),
                isLight ? listener : workers,
                workers,
                this::isWaiting,
                watch);
        CompletionStage<Reply> reply = isLight
                ? route.handler().handle(call)
                : CompletableFuture.supplyAsync(() -> route.handler().handle(call), workers)
                        .thenCompose(started -> started);
        reply.whenCompleteAsync(this::onHandled, listener);
    }

    private void onHandled(@Nullable Reply reply, @Nullable Throwable failure) {
        try {
            if (isLight) {
                listener.onLightWork();
            } else if (isRead()) {
                // The query brought this node up to date, so a revocation that it had missed shows now.
                checkNotRevoked();
                memory.release();
                claim(memory.requestBytes + (reply == null ? 0 : reply.body().length));
            }
            send(reply != null ? reply : replyTo(failure));
        } catch (Problem e) {
            send(e.reply());
        }
    }

    private void send(Reply reply) {
        shared.metrics().onReply(routeName, reply.status(), stage == Stage.HANDLING, stageBeganNanos);
        enter(Stage.REPLYING);
        body.discard();
        holdUntilSent(memory.requestBytes + reply.body().length);
        // A proxy's connection may carry banks' bodies too, which a pause would hold up.
        boolean isKnown = shared.doorway().knows(channel());
        if (!request.isEnded()) {
            request.handler(isKnown ? null : this::discardInTurn);
        }
        // A node that is out of touch can judge no token, and its banks must hear so at once.
        if (trustedTokenHash != null || (isKnown && reply.status() == 429)) {
            write(reply);
        } else {
            inTurn(memory.requestBytes + reply.body().length, () -> write(reply));
        }
    }

    private void discardInTurn(Buffer piece) {
        request.pause();
        inTurn(RequestMemory.bytesOf(piece), request::resume);
    }

    private void inTurn(long bytes, Runnable work) {
        listener.strangers().inTurn(channel(), bytes, () -> !isFinished, work);
    }

    private void write(Reply reply) {
        var response = request.response().setStatusCode(reply.status());
        response.putHeader(HttpHeaders.CONTENT_TYPE, reply.contentType());
        reply.headers().forEach(response::putHeader);
        if (trustedTokenHash != null && !isTransfers()) {
            long position = shared.lastPosition().getAsLong();
            response.putHeader(POSITION_HEADER, Long.toString(position));
            SignOfLife.onAnswered(request, position);
        }
        // Such a client may or may not send its body now, so what follows on the connection cannot be understood.
        boolean hangUp = request.version() != HttpVersion.HTTP_2 && waitsToSendBody() && !bodyAskedFor;
        if (hangUp) {
            response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        response.end(Buffer.buffer(reply.body())).onComplete(sent -> onSent(sent.succeeded(), hangUp));
    }

    private void holdUntilSent(long bytes) {
        if (!memory.tryHold(bytes)) {
            listener.overflow.hold(this, bytes);
        }
    }

    /** The rest of a refused body is read and thrown away: many clients look at no reply until they have sent it all. */
    private void onSent(boolean succeeded, boolean hangUp) {
        if (hangUp) {
            request.connection().close();
        }
        if (!succeeded || hangUp || request.isEnded()) {
            finish();
        } else {
            request.endHandler(_ -> finish());
        }
    }

    private void onHungUp() {
        hasHungUp = true;
        if (stage == Stage.REPLYING) {
            finish();
        }
    }

    private void onClientGone() {
        if (stage != Stage.HANDLING) {
            enter(Stage.REPLYING);
            finish();
        }
    }

    private void finish() {
        isFinished = true;
        memory.release();
        listener.forget(this);
    }

    private void whileReading(Runnable step) {
        try {
            if (stage == Stage.READING) {
                step.run();
            }
        } catch (RuntimeException e) {
            send(replyTo(e));
        }
    }

    private Reply replyTo(@Nullable Throwable failure) {
        return switch (failure) {
            case CompletionException e -> replyTo(e.getCause());
            case Problem problem -> problem.reply();
            case BadInput bad -> new Problem(400, String.valueOf(bad.getMessage())).reply();
            case null, default -> {
                LOG.error("Could not answer {} {}", request.method(), routeName, failure);
                yield new Problem(500, "The node met a fault, which is in its log. Send the same again.").reply();
            }
        };
    }

    private void checkNotRevoked() {
        if (trustedTokenHash != null) {
            var _ = inForce(shared.authenticator().known(trustedTokenHash));
        }
    }

    private Grant inForce(Read<Grant> read) {
        return switch (read) {
            case Read.Found<Grant>(Grant grant) -> grant;
            case Read.Missing<Grant> _ -> throw Authenticator.unknownToken();
            case Read.Unavailable<Grant>(String cause) -> throw notNow(cause);
        };
    }

    private void claim(long bytes) {
        requireRoom(memory.tryGrow(bytes));
    }

    private void requireRoom(boolean hasRoom) {
        if (!hasRoom) {
            throw notNow("it holds too much of this token's requests and replies");
        }
    }

    private Problem notNow(String cause) {
        return isRead() ? Problem.unavailable(cause) : Problem.refused(cause);
    }

    private void enter(Stage next) {
        stage = next;
        stageBeganNanos = System.nanoTime();
    }

    private Channel channel() {
        return Listener.channelOf(request.connection());
    }

    private boolean isWaiting() {
        return !hasHungUp;
    }

    private boolean isTransfers() {
        return routeName.equals("/v1/transfers");
    }

    private boolean isRead() {
        return request.method().equals(HttpMethod.GET);
    }

    private boolean waitsToSendBody() {
        return "100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT));
    }
}
