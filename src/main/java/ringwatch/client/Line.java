package ringwatch.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * One connection, and whether anything comes over it. On a slow network a call may take seconds, and a probe waits behind it. But
 * a node that runs sends the parts of its answer, or asks for more of the body. Owned by the lane's thread.
 */
final class Line extends ChannelInboundHandlerAdapter {
    final HttpConnection connection;

    private final Runnable onHeard;
    private boolean isDead;
    private boolean wasHeard;

    private Line(HttpConnection connection, Runnable onHeard) {
        this.connection = connection;
        this.onHeard = onHeard;
    }

    static Line of(HttpConnection connection, Runnable onHeard) {
        var pipeline = ((ConnectionBase) connection).channel().pipeline();
        var line = pipeline.get(Line.class);
        if (line == null) {
            line = new Line(connection, onHeard);
            pipeline.addFirst(line);
        }
        return line;
    }

    boolean wasHeard() {
        return wasHeard;
    }

    /** Whether it was given up, and nothing has come since. */
    boolean isDead() {
        return isDead;
    }

    void onGivenUp() {
        isDead = true;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        wasHeard = true;
        isDead = false;
        onHeard.run();
        context.fireChannelRead(bytes);
    }
}
