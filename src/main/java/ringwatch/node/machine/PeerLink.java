package ringwatch.node.machine;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.node.machine.SentCounts.Cause;

/**
 * A connection that carries this node's frames to one other. It is made when needed, and again when it breaks. An idle link
 * sends at once, and is then busy: it sends on the ticks, until one finds nothing to send.
 */
final class PeerLink {
    private static final long RECONNECT_NANOS = Nanos.millis(20);
    private static final long ALONG_NANOS = Nanos.millis(10);

    private final Bootstrap bootstrap;
    private final Ticker ticker;
    private final Supplier<byte[]> hello;
    private final SentCounts counts;
    private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean busy = new AtomicBoolean();
    private final AtomicBoolean flushing = new AtomicBoolean();
    private final AtomicBoolean awaitsCompany = new AtomicBoolean();

    // Owned by the ticker's thread.
    private final List<byte[]> packet = new ArrayList<>();
    private @Nullable Channel channel;
    private long flushes;
    private long attemptNanos = System.nanoTime() - RECONNECT_NANOS;

    PeerLink(Bootstrap bootstrap, Ticker ticker, Supplier<byte[]> hello, SentCounts counts) {
        this.bootstrap = bootstrap.group(ticker.loop());
        this.ticker = ticker;
        this.hello = hello;
        this.counts = counts;
    }

    /** From any thread. On a busy link it wakes no thread. */
    void sendInNextPacket(byte[] frame) {
        frames.add(frame);
        if (!busy.get() && busy.compareAndSet(false, true)) {
            onLoop(() -> {
                flush(Cause.IDLE_LINK, frame);
                ticker.add(this);
            });
        }
    }

    /** From any thread. */
    void sendAtOnce(byte[] frame) {
        frames.add(frame);
        if (!flushing.getAndSet(true)) {
            onLoop(() -> {
                flushing.set(false);
                flush(Cause.AT_ONCE, frame);
            });
        }
    }

    /** From any thread. */
    void sendAlong(byte[] frame) {
        frames.add(frame);
        if (!awaitsCompany.getAndSet(true)) {
            onLoop(this::awaitCompany);
        }
    }

    /** If a packet has left meanwhile, the frames that wait now came after it, and get their own time. */
    private void awaitCompany() {
        long before = flushes;
        ticker.after(ALONG_NANOS, () -> {
            awaitsCompany.set(false);
            if (flushes == before) {
                flush(Cause.ALONE, null);
            } else if (!frames.isEmpty() && !awaitsCompany.getAndSet(true)) {
                awaitCompany();
            }
        });
    }

    /** From any thread: sends on a connection that the other node made, from now on. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the old connection to close.
    void adopt(Channel theirs) {
        onLoop(() -> {
            if (theirs.isOpen() && !theirs.equals(channel)) {
                if (channel != null) {
                    channel.close();
                }
                channel = theirs;
            }
        });
    }

    /** Returns whether it is still busy. */
    boolean onTick() {
        if (flush(Cause.TICK, null)) {
            return true;
        }
        busy.set(false);
        // A frame that came just before has counted on the next tick.
        return !frames.isEmpty() && busy.compareAndSet(false, true);
    }

    private void onLoop(Runnable task) {
        if (!ticker.loop().isShuttingDown()) {
            ticker.loop().execute(task);
        }
    }

    /** Returns whether any frame was waiting. With no frame named, the first counts as the cause. */
    private boolean flush(Cause cause, byte @Nullable [] causingFrame) {
        for (var frame = frames.poll(); frame != null; frame = frames.poll()) {
            packet.add(frame);
        }
        if (packet.isEmpty()) {
            return false;
        }
        flushes++;
        if ((channel == null || !channel.isOpen()) && System.nanoTime() - attemptNanos >= RECONNECT_NANOS) {
            connect();
        }
        var out = channel;
        if (out != null && out.isOpen() && out.isWritable()) {
            put(out, packet);
            counts.onPacket(cause, causingFrame == null ? packet.getFirst() : causingFrame, packet);
            if (out.isActive()) {
                out.flush();
            }
        }
        packet.clear();
        return true;
    }

    /** Frames written while it connects wait in the channel, behind the hello. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, and the next frame tries again.
    private void connect() {
        attemptNanos = System.nanoTime();
        ChannelFuture connecting = bootstrap.connect();
        var made = connecting.channel();
        channel = made;
        put(made, List.of(hello.get()));
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                made.flush();
            } else {
                made.close();
            }
        });
    }

    /** As one buffer, with each frame behind its length. */
    @SuppressWarnings("FutureReturnValueIgnored") // Any frame may be lost.
    private void put(Channel out, List<byte[]> some) {
        int bytes = 0;
        for (var frame : some) {
            bytes += Integer.BYTES + frame.length;
        }
        var buffer = out.alloc().ioBuffer(bytes);
        for (var frame : some) {
            buffer.writeInt(frame.length).writeBytes(frame);
        }
        out.write(buffer);
    }
}
