package ringwatch.base.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds a port's connections from the moment that they are accepted. Each is a <i>stranger</i> until its caller has shown who
 * it is. At a bound the oldest stranger makes room, so strangers keep nobody out, however many they are and however long they
 * stay. It is the handler of the listening channel, and any thread may call.
 */
@ChannelHandler.Sharable
public final class Doorway extends ChannelInboundHandlerAdapter {
    /** A port between nodes. Its callers show who they are within one round trip, and dial again if they are cut off. */
    private static final int STRANGERS_AMONG_NODES = 256;

    /** Those that were told to go hold a file until their own thread closes them. With so many, callers wait in the kernel. */
    private static final int MOST_LEAVING = 16;

    private final int mostConnections;
    private final int mostStrangers;
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final Set<Channel> known = ConcurrentHashMap.newKeySet();
    private final Set<Channel> leaving = new HashSet<>();
    private boolean isClosed;

    public Doorway(int mostConnections, int mostStrangers) {
        this.mostConnections = mostConnections;
        this.mostStrangers = mostStrangers;
    }

    public static Doorway forNodes() {
        return new Doorway(Integer.MAX_VALUE, STRANGERS_AMONG_NODES);
    }

    /** Closes at once. A close through the pipeline may first wait until all is written, which a stuck reader never allows. */
    public static void drop(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.eventLoop().inEventLoop()) {
                channel.unsafe().close(channel.voidPromise());
            } else {
                // It has moved to another thread meanwhile.
                drop(channel);
            }
        });
    }

    /** Its caller has shown who it is. */
    public void keep(Channel channel) {
        if (!known.contains(channel)) {
            synchronized (this) {
                if (strangers.remove(channel)) {
                    known.add(channel);
                }
            }
        }
    }

    public boolean knows(Channel channel) {
        return known.contains(channel);
    }

    /** Cuts every connection, now and from now on. */
    public synchronized void close() {
        isClosed = true;
        strangers.forEach(Doorway::drop);
        known.forEach(Doorway::drop);
    }

    @Override
    public synchronized void channelRead(ChannelHandlerContext port, Object accepted) {
        var channel = (Channel) accepted;
        if (isClosed || known.size() >= mostConnections) {
            channel.unsafe().closeForcibly();
            return;
        }
        if (strangers.size() >= Math.min(mostStrangers, mostConnections - known.size())) {
            var oldest = strangers.removeFirst();
            leaving.add(oldest);
            port.channel().config().setAutoRead(leaving.size() < MOST_LEAVING);
            drop(oldest);
        }
        port.fireChannelRead(channel);
        // Vert.x listens a moment before it has an event loop. Netty shuts what comes in then, and tells no listener.
        if (channel.isOpen()) {
            strangers.add(channel);
            var _ = channel.closeFuture().addListener(_ -> onClosed(port.channel(), channel));
        }
    }

    private synchronized void onClosed(Channel port, Channel channel) {
        strangers.remove(channel);
        known.remove(channel);
        if (leaving.remove(channel) && leaving.size() < MOST_LEAVING) {
            port.config().setAutoRead(true);
        }
    }
}
