package ringwatch.serve.api;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks ahead in a connection's first bytes for the token of its first request, and leaves them for Vert.x to read again. What it
 * finds only chooses a thread, so whatever it cannot read counts as no token. Owned by the thread that has the connection.
 */
final class FirstRequest implements AutoCloseable {
    /** A request line and headers at their limits. */
    private static final int MAX_BYTES = 2 * ApiServer.REQUEST_LINE_CHARS;

    private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private final ByteBuf bytes = Unpooled.buffer();
    private @Nullable DefaultHttp2FrameReader http2;
    private @Nullable Http1 http1;
    private @Nullable String authorization;

    void add(ByteBuf more) {
        bytes.writeBytes(more);
    }

    /** Its first request's header, which is empty if it has none. Null while more has to come. */
    @Nullable
    String authorization(ChannelHandlerContext context) {
        try {
            if (authorization == null) {
                read(context);
            }
        } catch (Exception _) {
            found(null);
        }
        return authorization == null && bytes.writerIndex() > MAX_BYTES ? "" : authorization;
    }

    /** All that has come. */
    ByteBuf bytes() {
        return bytes.readerIndex(0);
    }

    @Override
    public void close() {
        if (http2 != null) {
            http2.close();
        }
    }

    private void read(ChannelHandlerContext context) throws Exception {
        int prefaceBytes = PREFACE.readableBytes();
        if (http2 != null) {
            readFrames(context, http2);
        } else if (!ByteBufUtil.equals(PREFACE, 0, bytes, 0, Math.min(prefaceBytes, bytes.writerIndex()))) {
            http1 = Objects.requireNonNullElseGet(http1, Http1::new);
            http1.read(context);
        } else if (bytes.writerIndex() >= prefaceBytes) {
            http2 = new DefaultHttp2FrameReader();
            bytes.skipBytes(prefaceBytes);
            readFrames(context, http2);
            if (authorization == null) {
                greet(context);
            }
        }
    }

    private void readFrames(ChannelHandlerContext context, DefaultHttp2FrameReader reader) throws Http2Exception {
        reader.readFrame(context, bytes, new Http2FrameAdapter() {
            @Override
            public void onHeadersRead(
                    ChannelHandlerContext same, int stream, Http2Headers headers, int padding, boolean ends) {
                found(headers.get(AUTHORIZATION));
            }

            @Override
            public void onHeadersRead(
                    ChannelHandlerContext same,
                    int stream,
                    Http2Headers headers,
                    int parent,
                    short weight,
                    boolean isExclusive,
                    int padding,
                    boolean ends) {
                found(headers.get(AUTHORIZATION));
            }

            // Its sender may wait for the answer.
            @Override
            public void onPingRead(ChannelHandlerContext same, long data) {
                found(null);
            }
        });
    }

    /** Some clients send no request before they have the server's settings. Vert.x sends them again, as RFC 9113 allows. */
    private static void greet(ChannelHandlerContext context) {
        try (var writer = new DefaultHttp2FrameWriter()) {
            var settings = new Http2Settings().maxConcurrentStreams(ApiServer.STREAMS_PER_CONNECTION);
            var _ = writer.writeSettings(context, settings, context.newPromise());
            context.flush();
        }
    }

    private void found(@Nullable CharSequence header) {
        authorization = authorization == null ? Objects.toString(header, "") : authorization;
    }

    private final class Http1 extends HttpRequestDecoder {
        Http1() {
            super(new HttpDecoderConfig().setMaxInitialLineLength(ApiServer.REQUEST_LINE_CHARS));
        }

        void read(ChannelHandlerContext context) throws Exception {
            var decoded = new ArrayList<>();
            decode(context, bytes, decoded);
            if (!decoded.isEmpty()) {
                found(
                        decoded.getFirst() instanceof HttpRequest head
                                ? head.headers().get(AUTHORIZATION)
                                : null);
            }
            decoded.forEach(ReferenceCountUtil::release);
        }
    }
}
