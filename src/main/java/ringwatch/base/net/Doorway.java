package ringwatch.base.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds a port's connections from the moment that they are accepted. Each is a <i>stranger</i> until its caller has shown who
 * it is. At a bound the oldest stranger makes room, so strangers keep nobody out, however many they are and however long they
 * stay. Known callers leave an eighth of the places to strangers, so they keep nobody out either. It is the
 * handler of the listening channel, and any thread may call.
 */
@ChannelHandler.Sharable
public final class Doorway extends ChannelInboundHandlerAdapter {
    /** A port between nodes. Its callers show who they are within one round trip, and dial again if they are cut off. */
    private static final int STRANGERS_AMONG_NODES = 256;

    /** Those that were told to go hold a file until their own thread closes them. With so many, callers wait in the kernel. */
    private static final int MOST_LEAVING = 16;

    private final int mostConnections;
    private final int mostStrangers;
    private final int mostKnown;
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final KnownCallers known = new KnownCallers();
    private final Set<Channel> leaving = new HashSet<>();
    private boolean isClosed;

    public Doorway(int mostConnections, int mostStrangers) {
        this.mostConnections = mostConnections;
        this.mostStrangers = mostStrangers;
        mostKnown = mostConnections - mostConnections / 8;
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

    /** Its caller has shown that it is a node. */
    public void keep(Channel channel) {
        keep(channel, "node");
    }

    /** Its caller has shown who it is, perhaps not for the first time. At the bound, the name with most connections makes room. */
    public void keep(Channel channel, String name) {
        if (!known.noteUse(channel)) {
            admit(channel, name);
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
            sendAway(strangers.removeFirst());
        }
        if (leaving.size() >= MOST_LEAVING) {
            port.channel().config().setAutoRead(false);
        }
        port.fireChannelRead(channel);
        // Vert.x listens a moment before it has an event loop. Netty shuts what comes in then, and tells no listener.
        if (channel.isOpen()) {
            strangers.add(channel);
            var _ = channel.closeFuture().addListener(_ -> onClosed(port.channel(), channel));
        }
    }

    private synchronized void admit(Channel channel, String name) {
        if (strangers.remove(channel)) {
            if (known.size() >= mostKnown) {
                sendAway(known.removeLeastMissed());
            }
            known.add(channel, name);
        }
    }

    private void sendAway(Channel channel) {
        leaving.add(channel);
        drop(channel);
    }

    private synchronized void onClosed(Channel port, Channel channel) {
        strangers.remove(channel);
        known.remove(channel);
        if (leaving.remove(channel) && leaving.size() < MOST_LEAVING) {
            port.config().setAutoRead(true);
        }
    }
}
