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
import java.util.concurrent.TimeUnit;

/**
 * Bounds a port's connections from the moment that they are accepted. Each is a <i>stranger</i> until its caller has shown who
 * it is. At a bound the oldest stranger makes room, so strangers keep nobody out, however many they are and however long they
 * stay. It is the handler of the listening channel, and any thread may call.
 *
 * <p>A handshake comes before any proof, on a thread that has other work. So strangers are let in at a pace, from a {@link Lobby}.
 */
@ChannelHandler.Sharable
public final class Doorway extends ChannelInboundHandlerAdapter {
    /** A port between nodes. Its callers show who they are within one round trip, and dial again if they are cut off. */
    private static final int STRANGERS_AMONG_NODES = 256;

    /** Those that were told to go hold a file until their own thread closes them. With so many, callers wait in the kernel. */
    private static final int MOST_LEAVING = 16;

    /** Their handshakes take up to half a core. A caller that shows who it is does not count. */
    private static final int STRANGERS_PER_SECOND = 2000;

    private static final int STRANGERS_AT_ONCE = 64;

    private final int mostConnections;
    private final int mostStrangers;
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final Set<Channel> known = ConcurrentHashMap.newKeySet();
    private final Set<Channel> leaving = new HashSet<>();
    private final Lobby lobby = new Lobby();
    private final Allowance pace = new Allowance(STRANGERS_PER_SECOND, STRANGERS_AT_ONCE);
    private boolean isPausing;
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
        channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
    }

    /** Its caller has shown who it is. */
    public void keep(Channel channel) {
        if (!known.contains(channel)) {
            synchronized (this) {
                if (strangers.remove(channel)) {
                    known.add(channel);
                    pace.giveBack(1);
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
        emptyLobby();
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
        if (strangers.size() + lobby.size() >= Math.min(mostStrangers, mostConnections - known.size())) {
            makeRoom(port.channel());
        }
        lobby.add(channel);
        letIn(port);
    }

    @Override
    public synchronized void channelInactive(ChannelHandlerContext port) {
        emptyLobby();
        port.fireChannelInactive();
    }

    /** Half of the room is for those who were let in, so that a flood leaves them time to show who they are. */
    private void makeRoom(Channel port) {
        if (lobby.size() >= strangers.size()) {
            lobby.oldestOfTheBusiest().unsafe().closeForcibly();
        } else {
            var oldest = strangers.removeFirst();
            leaving.add(oldest);
            port.config().setAutoRead(leaving.size() < MOST_LEAVING);
            drop(oldest);
        }
    }

    private void emptyLobby() {
        while (lobby.size() > 0) {
            lobby.next().unsafe().closeForcibly();
        }
    }

    private void letIn(ChannelHandlerContext port) {
        while (lobby.size() > 0 && pace.tryTake(1)) {
            admit(port, lobby.next());
        }
        if (lobby.size() > 0 && !isPausing) {
            isPausing = true;
            var _ = port.executor().schedule(() -> afterPause(port), 1, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void afterPause(ChannelHandlerContext port) {
        isPausing = false;
        letIn(port);
    }

    private void admit(ChannelHandlerContext port, Channel channel) {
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
