package ringwatch.serve.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.AttributeKey;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import ringwatch.pipeline.ingest.Author;

/**
 * Learns whether the sender of a request is still there. When a broken link returns, TCP delivers what a closed socket still held,
 * and the close only later. So unless the request is certainly new, this takes a round trip to its sender.
 */
final class SignOfLife {
    private static final long NEW_NANOS = SECONDS.toNanos(1);
    private static final long PATIENCE_SECONDS = 5;
    private static final long POLL_MILLIS = 2;
    private static final int PING_BYTES = 8;
    private static final int TCP_ESTABLISHED = 1;

    /** The connection's next request is sent after this moment, when this position was saved. */
    private record LastAnswer(long nanos, long position) {}

    private static final AttributeKey<LastAnswer> LAST_ANSWER = AttributeKey.valueOf(SignOfLife.class, "lastAnswer");

    private SignOfLife() {}

    /** Only HTTP/1 sends one request after the answer to another. */
    static void onAnswered(HttpServerRequest request, long position) {
        if (request.version() != HttpVersion.HTTP_2) {
            Listener.channelOf(request.connection()).attr(LAST_ANSWER).set(new LastAnswer(System.nanoTime(), position));
        }
    }

    /**
     * Empty unless the sender is known to have been there a moment ago. A new connection is no proof, since a broken link may have held
     * up the end of its handshake too. It may complete on any thread.
     */
    static CompletableFuture<Optional<Author.Watch>> watch(HttpServerRequest request, long savedPosition) {
        var last = Listener.channelOf(request.connection()).attr(LAST_ANSWER).get();
        if (last != null && System.nanoTime() - last.nanos < NEW_NANOS) {
            return CompletableFuture.completedFuture(Optional.of(new Author.Watch(last.position, () -> ask(request))));
        }
        var watch = new Author.Watch(savedPosition, () -> ask(request));
        return ask(request).thenApply(isThere -> isThere ? Optional.of(watch) : Optional.empty());
    }

    /** Any thread may call. */
    private static CompletableFuture<Boolean> ask(HttpServerRequest request) {
        var channel = Listener.channelOf(request.connection());
        var isThere = new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE_SECONDS, SECONDS);
        channel.eventLoop().execute(() -> ask(request, channel, isThere));
        return isThere;
    }

    private static void ask(HttpServerRequest request, Channel channel, CompletableFuture<Boolean> isThere) {
        if (!channel.isActive() || request.response().headWritten()) {
            isThere.complete(false);
        } else if (request.version() == HttpVersion.HTTP_2) {
            Pings.of(request.connection()).ask(isThere);
        } else if (channel.isWritable()) {
            var _ = FirstBytes.sendNext(channel).addListener(sent -> {
                if (sent.isSuccess()) {
                    awaitReceipt((EpollSocketChannel) channel, isThere);
                } else {
                    isThere.complete(false);
                }
            });
        } else {
            isThere.complete(false); // An earlier answer may still be waiting to be written.
        }
    }

    /** An open socket acknowledges what it is sent, and a closed one resets the connection. */
    private static void awaitReceipt(EpollSocketChannel channel, CompletableFuture<Boolean> isThere) {
        var tcp = channel.isActive() ? channel.tcpInfo() : null;
        if (tcp == null || tcp.state() != TCP_ESTABLISHED) {
            isThere.complete(false);
        } else if (tcp.unacked() == 0) {
            isThere.complete(true);
        } else if (!isThere.isDone()) {
            var _ = channel.eventLoop().schedule(() -> awaitReceipt(channel, isThere), POLL_MILLIS, MILLISECONDS);
        }
    }

    /**
     * A connection has one ping under way, since clients take many for an attack. Those who ask meanwhile share the next one: only
     * its answer comes after any cancellation that was sent before they asked. Owned by the connection's thread.
     */
    private static final class Pings {
        private static final AttributeKey<Pings> KEY = AttributeKey.valueOf(SignOfLife.class, "pings");

        private final HttpConnection connection;
        private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
        private boolean isUnderWay;

        private Pings(HttpConnection connection) {
            this.connection = connection;
        }

        static Pings of(HttpConnection connection) {
            var pings = Listener.channelOf(connection).attr(KEY);
            if (pings.get() == null) {
                pings.set(new Pings(connection));
            }
            return pings.get();
        }

        void ask(CompletableFuture<Boolean> isThere) {
            // Those that timed out must not pile up behind a ping that gets no answer.
            while (!waiting.isEmpty() && waiting.element().isDone()) {
                var _ = waiting.remove();
            }
            waiting.add(isThere);
            if (!isUnderWay) {
                sendNext();
            }
        }

        private void sendNext() {
            var askers = List.copyOf(waiting);
            waiting.clear();
            isUnderWay = !askers.isEmpty();
            if (isUnderWay) {
                connection.ping(Buffer.buffer(new byte[PING_BYTES])).onComplete(pong -> {
                    askers.forEach(isThere -> isThere.complete(pong.succeeded()));
                    sendNext();
                });
            }
        }
    }

    /** HTTP/1 has no ping, and some clients take an interim answer for the last. But every answer begins with the same bytes. */
    private static final class FirstBytes extends ChannelOutboundHandlerAdapter {
        private static final String START = "HTTP/1.";

        private int sent;

        static ChannelFuture sendNext(Channel channel) {
            var pipeline = channel.pipeline();
            if (pipeline.get(FirstBytes.class) == null) {
                pipeline.addBefore(pipeline.context(HttpResponseEncoder.class).name(), null, new FirstBytes());
            }
            var ahead = pipeline.get(FirstBytes.class);
            return ahead.sent == START.length()
                    ? channel.newFailedFuture(new IllegalStateException("No more of the answer is known"))
                    : pipeline.context(ahead)
                            .writeAndFlush(channel.alloc().buffer(1).writeByte(START.charAt(ahead.sent++)));
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (message instanceof ByteBuf bytes && bytes.isReadable()) {
                bytes.skipBytes(sent);
                context.pipeline().remove(this);
            }
            var _ = context.write(message, promise);
        }
    }
}
