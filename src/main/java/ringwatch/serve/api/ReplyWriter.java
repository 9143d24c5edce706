package ringwatch.serve.api;

import io.netty.channel.Channel;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.input.BadInput;
import ringwatch.base.net.Doorway;

/** Sends one request's reply: at once to a good token, and in its turn to a stranger. Owned by its connection's thread. */
final class ReplyWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ReplyWriter.class);

    /** In the form that Netty hashes and compares fastest. */
    private static final CharSequence JSON = HttpHeaders.createOptimized(Reply.JSON);

    private final HttpServerRequest request;
    private final Strangers strangers;
    private final Doorway doorway;
    private final Runnable onFinished;
    private boolean isFinished;

    ReplyWriter(HttpServerRequest request, Strangers strangers, Doorway doorway, Runnable onFinished) {
        this.request = request;
        this.strangers = strangers;
        this.doorway = doorway;
        this.onFinished = onFinished;
    }

    Reply replyTo(@Nullable Throwable failure, String routeName) {
        return switch (failure) {
            case CompletionException e -> replyTo(e.getCause(), routeName);
            case Problem problem -> problem.reply();
            case BadInput bad -> new Problem(400, String.valueOf(bad.getMessage())).reply();
            case null, default -> {
                LOG.error("Could not answer {} {}", request.method(), routeName, failure);
                yield new Problem(500, "The node met a fault, which is in its log. Send the same again.").reply();
            }
        };
    }

    /** For a call that needs no token. Scrapes and health checks are never refused. */
    Reply rationed(Reply reply, String routeName) {
        boolean isFile = reply.body().length > RequestMemory.REQUEST_BYTES && !routeName.equals(NodeRoutes.METRICS);
        return isFile && !Strangers.mayFetch(channel(), reply.body().length)
                ? Problem.unavailable("this connection has fetched too many files")
                        .reply()
                : reply;
    }

    void send(Reply reply, boolean isTrusted, long heldBytes, boolean hangUp) {
        // A proxy's connection may carry banks' bodies too, which a pause would hold up.
        boolean isKnown = doorway.knows(channel());
        if (!request.isEnded()) {
            request.handler(isKnown ? null : this::discardInTurn);
        }
        // A node that is out of touch can judge no token, and its banks must hear so at once.
        if (isTrusted || (isKnown && reply.status() == 429)) {
            write(reply, hangUp);
        } else {
            inTurn(heldBytes, () -> write(reply, hangUp));
        }
    }

    void finish() {
        isFinished = true;
        onFinished.run();
    }

    private void discardInTurn(Buffer piece) {
        request.pause();
        inTurn(RequestMemory.bytesOf(piece), request::resume);
    }

    private void inTurn(long bytes, Runnable work) {
        strangers.inTurn(channel(), bytes, () -> !isFinished, work);
    }

    private void write(Reply reply, boolean hangUp) {
        var response = request.response().setStatusCode(reply.status());
        response.putHeader(
                HttpHeaders.CONTENT_TYPE, reply.contentType().equals(Reply.JSON) ? JSON : reply.contentType());
        reply.headers().forEach(response::putHeader);
        if (hangUp) {
            response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        boolean isHead = request.method().equals(HttpMethod.HEAD);
        if (isHead) {
            response.putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(reply.body().length));
        }
        (isHead ? response.end() : response.end(Buffer.buffer(reply.body())))
                .onComplete(sent -> onSent(sent.succeeded(), hangUp));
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

    private Channel channel() {
        return Listener.channelOf(request.connection());
    }
}
