package ringwatch.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/** Lets the many small messages of one HTTP/2 connection share a system call and a TLS record, at either end. */
public final class GatheredWrites extends FlushConsolidationHandler {
    private static final int MAX_GATHERED = 256;

    private final Http2RemoteFlowController streams;
    private final BrokenStreams broken;

    private GatheredWrites(Http2RemoteFlowController streams, BrokenStreams broken) {
        super(MAX_GATHERED, true);
        this.streams = streams;
        this.broken = broken;
    }

    public static void enable(HttpConnection connection) {
        var codec = ((ConnectionBase) connection).channelHandlerContext();
        if (codec.handler() instanceof Http2ConnectionHandler http2) {
            var broken = new BrokenStreams(http2.connection());
            http2.connection().addListener(broken);
            codec.pipeline()
                    .addBefore(codec.name(), "join", new JoinedWrites())
                    .addBefore(
                            codec.name(),
                            "gather",
                            new GatheredWrites(http2.encoder().flowController(), broken));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        broken.sendNoResets();
        super.channelInactive(context);
    }

    /**
     * Netty wakes the streams that wait for room only if it had noticed that the channel was full. Writes that gather in
     * front of TLS fill it with a late event, and by then it may be empty again. Setting the streams' window, even to
     * what it is, makes Netty look at each of them.
     */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) throws Exception {
        super.channelWritabilityChanged(context);
        if (context.channel().isWritable()) {
            streams.initialWindowSize(streams.initialWindowSize());
        }
    }
}
