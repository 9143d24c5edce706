package ringwatch.serve.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.http.impl.http2.codec.Http1xUpgradeToH2CHandler;
import io.vertx.core.http.impl.tcp.Http1xOrH2CHandler;

/**
 * Ignores {@code Upgrade: h2c} on a request with a body, as RFC 9110 section 7.8 allows. Vert.x would switch as soon as it has
 * the headers, and a client that is still sending, or waits for leave to send, then never ends its body.
 * With TLS it is always ignored, since the handshake chooses the version.
 */
final class Upgrades extends ChannelInboundHandlerAdapter {
    private Upgrades() {}

    /** For a connection that Vert.x has set up and not yet read. It adds its own upgrader once the first bytes say HTTP/1. */
    static void screen(ChannelPipeline pipeline) {
        var versionReader = pipeline.context(Http1xOrH2CHandler.class);
        if (versionReader != null) {
            pipeline.addAfter(versionReader.name(), null, new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object firstBytes) {
                    var upgrader = pipeline.context(Http1xUpgradeToH2CHandler.class);
                    if (upgrader != null) {
                        pipeline.addBefore(upgrader.name(), null, new Upgrades());
                    }
                    pipeline.remove(this);
                    context.fireChannelRead(firstBytes);
                }
            });
        }
    }

    /** Only a connection's first request can upgrade it. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object first) {
        if (first instanceof HttpRequest request
                && (hasBody(request) || context.pipeline().get(SslHandler.class) != null)) {
            request.headers().remove(HttpHeaderNames.UPGRADE);
        }
        context.pipeline().remove(this);
        context.fireChannelRead(first);
    }

    /** Until that request's head is whole, there is no HTTP connection to hear of it, and Vert.x would log an error. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Listener.onBrokenConnection(cause);
        var _ = context.close();
    }

    private static boolean hasBody(HttpRequest request) {
        return HttpUtil.is100ContinueExpected(request)
                || HttpUtil.isTransferEncodingChunked(request)
                || !request.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0").equals("0");
    }
}
