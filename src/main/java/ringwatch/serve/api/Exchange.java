package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import io.netty.channel.Channel;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Grant;
import ringwatch.base.net.Doorway;
import ringwatch.serve.query.Read;

/**
 * Leads one request through its stages, from its headers to the last byte of its reply. {@link Bearer}, {@link BodyReader} and
 * {@link ReplyWriter} do the steps. Owned by its connection's thread.
 */
final class Exchange {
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
    private final RequestMemory memory;
    private final RequestSender sender;
    private final Bearer bearer;
    private final BodyReader reader;
    private final ReplyWriter writer;
    private Stage stage = Stage.READING;
    private long stageBeganNanos = System.nanoTime();
    private String routeName = "none";
    private boolean hasWaited;
    private boolean endedUnidentified;
    private boolean isLight;

    Exchange(Listener listener, Listener.Shared shared, HttpServerRequest request) {
        this.listener = listener;
        this.shared = shared;
        this.request = request;
        Function<String, Problem> notNow = isRead() ? Problem::unavailable : Problem::refused;
        memory = new RequestMemory(shared.budget(), request);
        sender = new RequestSender(shared.positions(), shared.lastPosition());
        bearer = new Bearer(shared.authenticator(), notNow);
        reader = new BodyReader(request, memory, notNow);
        writer = new ReplyWriter(request, listener.strangers(), shared.doorway(), this::onFinished);
    }

    void begin() {
        request.exceptionHandler(_ -> onClientGone());
        request.response().closeHandler(_ -> onHungUp());
        whileReading(() -> {
            var route =
                    shared.routes().find(isRead() ? "GET" : request.method().name(), String.valueOf(request.path()));
            routeName = route.template();
            if (route.access() == Access.ANYONE) {
                handleForAnyone(route);
            } else {
                identify(route, request.getHeader(HttpHeaders.AUTHORIZATION));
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
        writer.finish();
    }

    /** None of these calls takes a body, and each either answers at once or goes to the workers itself. */
    private void handleForAnyone(Routes.Route route) {
        enter(Stage.HANDLING);
        listener.overflow.hold(this, memory.requestBytes);
        var workers = shared.workers().of(ANYONE);
        try {
            route.handler()
                    .handle(call(route, null, workers, workers))
                    .whenCompleteAsync(
                            (reply, failure) ->
                                    send(reply != null ? writer.rationed(reply, routeName) : replyTo(failure)),
                            listener);
        } catch (RuntimeException e) {
            send(replyTo(e));
        }
    }

    private void identify(Routes.Route route, @Nullable String authorization) {
        var tokenHash = listener.tokenHashes.of(authorization);
        var known = shared.authenticator().known(tokenHash);
        if (known instanceof Read.Unavailable<Grant>
                && shared.authenticator().admitsOutOfTouch(tokenHash, route.access())) {
            handleForAnyone(route);
            return;
        } else if (known instanceof Read.Found<Grant>(Grant grant)) {
            listener.tokenHashes.onGood(Objects.requireNonNull(authorization), grant);
            admit(route, grant);
            return;
        }
        await(shared.authenticator().lookUp(tokenHash), read -> admit(route, bearer.inForce(read)));
    }

    /** The body is read meanwhile, at the cost of all unknown tokens. Paused, it would queue where nothing counts it. */
    private <T> void await(CompletableFuture<T> query, Consumer<T> then) {
        if (!hasWaited) {
            hasWaited = true;
            reader.claim(memory.requestBytes);
            request.handler(this::onPiece);
            request.endHandler(_ -> endedUnidentified = true);
        }
        var _ = query.thenAcceptAsync(answer -> whileReading(() -> then.accept(answer)), listener);
    }

    private void admit(Routes.Route route, Grant token) {
        shared.doorway().keep(channel(), token.name());
        bearer.trust(token);
        var banks = shared.authenticator().banks;
        var bank = NamedBanks.in(request.headers(), token);
        if (bank == null || banks.isKnown(bank)) {
            admitAs(route, bank == null ? token : token.actingAs(bank));
        } else {
            await(banks.lookUp(), read -> {
                bearer.requireBank(bank, read);
                admitAs(route, token.actingAs(bank));
            });
        }
    }

    private void admitAs(Routes.Route route, Grant grant) {
        bearer.admit(grant, route);
        reader.accept(grant.name());
        if (endedUnidentified) {
            handle(route, grant);
            return;
        }
        request.handler(this::onPiece);
        request.endHandler(_ -> whileReading(() -> handle(route, grant)));
        reader.askForBody();
    }

    private void onPiece(Buffer piece) {
        whileReading(() -> reader.add(piece));
    }

    private void handle(Routes.Route route, Grant grant) {
        bearer.checkNotRevoked();
        enter(Stage.HANDLING);
        var workers = shared.workers().of(grant.name());
        isLight = !isRead() && reader.body.isLight() && !workers.isSloppy();
        if (isLight) {
            listener.onLightWork();
        }
        var call = call(route, grant, isLight ? listener : workers, workers);
        CompletionStage<Reply> reply = isLight
                ? route.handler().handle(call)
                : CompletableFuture.supplyAsync(() -> route.handler().handle(call), workers)
                        .thenCompose(started -> started);
        reply.whenCompleteAsync(this::onHandled, listener);
    }

    private Call call(Routes.Route route, @Nullable Grant grant, Executor executor, Workers.Share workers) {
        return new Call(request, route, grant, reader.body, stageBeganNanos, memory.lease(), executor, workers, sender);
    }

    private void onHandled(@Nullable Reply reply, @Nullable Throwable failure) {
        try {
            if (isLight) {
                listener.onLightWork();
            } else if (isRead()) {
                // The query brought this node up to date, so a revocation that it had missed shows now.
                bearer.checkNotRevoked();
                memory.release();
                reader.claim(memory.requestBytes + (reply == null ? 0 : reply.body().length));
            }
            send(reply != null ? reply : replyTo(failure));
        } catch (Problem e) {
            send(e.reply());
        }
    }

    private void send(Reply reply) {
        shared.metrics().onReply(routeName, reply.status(), stage == Stage.HANDLING, stageBeganNanos);
        enter(Stage.REPLYING);
        reader.body.discard();
        long bytes = memory.requestBytes + reply.body().length;
        if (!memory.tryHold(bytes)) {
            listener.overflow.hold(this, bytes);
        }
        if (bearer.isTrusted() && !routeName.equals("/v1/transfers")) {
            request.response().putHeader(POSITION_HEADER, sender.headerOfAnswer());
        }
        writer.send(reply, bearer.isTrusted(), bytes, reader.spoilsConnection());
    }

    private void onHungUp() {
        sender.onHungUp();
        if (stage == Stage.REPLYING) {
            writer.finish();
        }
    }

    private void onClientGone() {
        if (stage != Stage.HANDLING) {
            enter(Stage.REPLYING);
            writer.finish();
        }
    }

    private void onFinished() {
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
        return writer.replyTo(failure, routeName);
    }

    private void enter(Stage next) {
        stage = next;
        stageBeganNanos = System.nanoTime();
    }

    private Channel channel() {
        return Listener.channelOf(request.connection());
    }

    private boolean isRead() {
        return Routes.isRead(request.method());
    }
}
