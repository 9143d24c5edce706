package ringwatch.machine;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import ringwatch.loop.Nanos;

/** The connection that carries this node's frames to one other. It is made when needed, and again when it breaks. */
final class PeerLink {
    private static final long RECONNECT_NANOS = Nanos.millis(20);

    /** A packet costs ten times what a frame in it does, so a busy link sends no more than one in this time. */
    private static final long GAP_NANOS = Nanos.micros(1500);

    /** A link that has been quiet sends this many more without waiting. */
    private static final int BURST = 1;

    private final Bootstrap bootstrap;
    private final EventLoop loop;
    private final byte[] hello;
    private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean writing = new AtomicBoolean();

    private volatile long nextPacketNanos = System.nanoTime();

    // Owned by the event loop.
    private @Nullable Channel channel;
    private long attemptNanos = System.nanoTime() - RECONNECT_NANOS;

    PeerLink(Bootstrap bootstrap, EventLoop loop, byte[] hello) {
        this.bootstrap = bootstrap.group(loop);
        this.loop = loop;
        this.hello = hello;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Any frame may be lost.
    void send(byte[] frame) {
        frames.add(frame);
        if (!writing.getAndSet(true) && !loop.isShuttingDown()) {
            loop.schedule(this::write, nextPacketNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    /** From any thread: sends on a connection that the other node made, from now on. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the old connection to close.
    void adopt(Channel theirs) {
        loop.execute(() -> {
            if (theirs.isOpen() && !theirs.equals(channel)) {
                if (channel != null) {
                    channel.close();
                }
                channel = theirs;
            }
        });
    }

    private void write() {
        long now = System.nanoTime();
        nextPacketNanos = now + Math.max(nextPacketNanos - now, -BURST * GAP_NANOS) + GAP_NANOS;
        writing.set(false);
        if ((channel == null || !channel.isOpen()) && System.nanoTime() - attemptNanos >= RECONNECT_NANOS) {
            connect();
        }
        var out = channel;
        for (var frame = frames.poll(); frame != null; frame = frames.poll()) {
            if (out != null && out.isOpen() && out.isWritable()) {
                put(out, frame);
            }
        }
        if (out != null && out.isActive()) {
            out.flush();
        }
    }

    /** Frames written while it connects wait in the channel, behind the hello. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, and the next frame tries again.
    private void connect() {
        attemptNanos = System.nanoTime();
        ChannelFuture connecting = bootstrap.connect();
        var made = connecting.channel();
        channel = made;
        put(made, hello);
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                made.flush();
            } else {
                made.close();
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Any frame may be lost.
    private static void put(Channel out, byte[] frame) {
        out.write(Unpooled.wrappedBuffer(frame));
    }
}
