package ringwatch.client;

import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/** Lets the many small messages of one HTTP/2 connection share a system call and a TLS record, at either end. */
public final class GatheredWrites {
    private static final int MAX_GATHERED = 256;

    private GatheredWrites() {}

    public static void enable(HttpConnection connection) {
        var codec = ((ConnectionBase) connection).channelHandlerContext();
        if (codec.handler() instanceof Http2ConnectionHandler) {
            codec.pipeline().addBefore(codec.name(), "gather", new FlushConsolidationHandler(MAX_GATHERED, true));
        }
    }
}
