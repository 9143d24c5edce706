package ringwatch.node.machine;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import ringwatch.base.loop.Nanos;

/**
 * Has TCP acknowledge only every second packet of a connection that carries them one way, as those to the leader and from a
 * feeder do. Linux would acknowledge each with a packet of its own. It goes back to that after any lull, so this is said again.
 */
final class DelayedAcks extends ChannelInboundHandlerAdapter {
    private static final long REPEAT_NANOS = Nanos.millis(100);

    private long saidNanos = System.nanoTime() - REPEAT_NANOS;

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long now = System.nanoTime();
        if (now - saidNanos >= REPEAT_NANOS && context.channel().isActive()) {
            saidNanos = now;
            context.channel().config().setOption(EpollChannelOption.TCP_QUICKACK, false);
        }
        context.fireChannelReadComplete();
    }
}
