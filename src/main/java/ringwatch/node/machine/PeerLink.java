package ringwatch.node.machine;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.net.Destination;
import ringwatch.base.net.Dial;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.machine.SentCounts.Cause;
import ringwatch.node.machine.Turns.Haste;

/**
 * A connection that carries this node's frames to one other. It is made when needed, and again when it breaks. If this node
 * cannot make one, as when a firewall lets calls through only one way, it takes the one that the other node made. A packet takes
 * all the frames that wait, in their order.
 */
final class PeerLink {
    private static final long RECONNECT_NANOS = Nanos.millis(20);
    private static final byte[] NOT_MADE = {};

    /**
     * @param destination the bootstrap's resolver
     * @param hello the first frame on a new connection
     * @param onConnected runs on the link's thread
     */
    record Dialling(Bootstrap bootstrap, Destination destination, Supplier<byte[]> hello, Runnable onConnected) {}

    private static final class Waiting {
        final Haste haste;
        final long sinceNanos;
        private final @Nullable Supplier<byte[]> open;

        /** That of an open one is empty until it is closed. */
        byte[] frame;

        Waiting(byte[] frame, @Nullable Supplier<byte[]> open, Haste haste, long sinceNanos) {
            this.frame = frame;
            this.open = open;
            this.haste = haste;
            this.sinceNanos = sinceNanos;
        }

        /** Returns whether there is anything to send. */
        boolean close() {
            frame = open == null ? frame : open.get();
            return open == null || frame.length > 0;
        }
    }

    private final Dialling dialling;
    private final Ticker ticker;
    private final SentCounts counts;
    private final boolean notesHolds;
    private final Turns turns = new Turns(System.nanoTime());
    private final Queue<Waiting> added = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWithTicker = new AtomicBoolean();
    private final AtomicBoolean flushing = new AtomicBoolean();

    // Owned by the ticker's thread.
    private final List<Waiting> packet = new ArrayList<>();
    private @Nullable Waiting hastiest;
    private @Nullable Channel channel;
    private @Nullable Channel theirs;
    private long attemptNanos = System.nanoTime() - RECONNECT_NANOS;

    /** With {@code notesHolds}, its frames end as {@link Transport.Way#QUESTION} says. */
    PeerLink(Dialling dialling, Ticker ticker, SentCounts counts, boolean notesHolds) {
        this.dialling = dialling;
        this.ticker = ticker;
        this.counts = counts;
        this.notesHolds = notesHolds;
    }

    /** From any thread. */
    void send(byte[] frame, Haste haste) {
        long now = System.nanoTime();
        if (haste == Haste.URGENT && turns.hasCredit(now)) {
            sendAtOnce(frame);
            return;
        }
        awaitTick(new Waiting(frame, null, haste, now));
    }

    /** From any thread. See {@link Transport#sendOpen}. */
    void sendOpen(Supplier<byte[]> frame) {
        awaitTick(new Waiting(NOT_MADE, frame, Haste.NEXT_PACKET, System.nanoTime()));
    }

    private void awaitTick(Waiting frame) {
        added.add(frame);
        if (!isWithTicker.get() && isWithTicker.compareAndSet(false, true)) {
            ticker.add(this);
        }
    }

    /** From any thread, however many packets the link has sent lately. */
    void sendAtOnce(byte[] frame) {
        added.add(new Waiting(frame, null, Haste.URGENT, System.nanoTime()));
        if (!flushing.getAndSet(true)) {
            ticker.execute(() -> {
                flushing.set(false);
                gather();
                flush(Cause.AT_ONCE, System.nanoTime());
            });
        }
    }

    /** From any thread: the other node has made a connection. Unless it is preferred, it is taken only when a call fails. */
    void offer(Channel made, boolean isPreferred) {
        ticker.execute(() -> {
            theirs = made;
            if (isPreferred) {
                takeTheirs();
            }
        });
    }

    /** From any thread: makes a connection if there is none, since the other node may need it. */
    void keepOpen() {
        ticker.execute(this::connectIfClosed);
    }

    /** From any thread: makes a new connection, before any frame has to wait for one. */
    void redial() {
        ticker.execute(() -> {
            if (System.nanoTime() - attemptNanos >= RECONNECT_NANOS) {
                var old = channel;
                connect();
                close(old);
            }
        });
    }

    /** On the ticker's thread: a packet has come from the other end. */
    void onHeard() {
        turns.onHeard();
    }

    /** Returns whether frames still wait. */
    boolean onTick(long nowNanos, int linksWaiting) {
        gather();
        var first = hastiest;
        if (first != null && !turns.isDue(first.haste, packet.getFirst().sinceNanos, nowNanos, linksWaiting)) {
            return true;
        }
        flush(first != null && first.haste == Haste.ALONG ? Cause.ALONE : Cause.TICK, nowNanos);
        isWithTicker.set(false);
        // A frame that came just before has counted on the next tick.
        return !added.isEmpty() && isWithTicker.compareAndSet(false, true);
    }

    private void gather() {
        for (var next = added.poll(); next != null; next = added.poll()) {
            packet.add(next);
            if (hastiest == null || next.haste.compareTo(hastiest.haste) > 0) {
                hastiest = next;
            }
        }
    }

    private void flush(Cause cause, long nowNanos) {
        var causing = hastiest;
        if (causing == null) {
            return;
        }
        turns.onSent(nowNanos);
        connectIfClosed();
        packet.removeIf(waiting -> !waiting.close());
        var out = channel;
        if (!packet.isEmpty() && out != null && out.isOpen() && out.isWritable()) {
            put(out, nowNanos);
            counts.onPacket(cause, causing.frame.length > 0 ? causing.frame : packet.getFirst().frame);
            if (out.isActive()) {
                out.flush();
            }
        }
        packet.clear();
        hastiest = null;
    }

    private void connectIfClosed() {
        if ((channel == null || !channel.isOpen()) && System.nanoTime() - attemptNanos >= RECONNECT_NANOS) {
            connect();
        }
    }

    private void takeTheirs() {
        if (theirs != null && theirs.isOpen() && !theirs.equals(channel)) {
            var own = channel;
            channel = theirs;
            close(own);
        }
    }

    private static void close(@Nullable Channel connection) {
        if (connection != null) {
            var _ = connection.close();
        }
    }

    /** Frames written while it connects wait in the channel, behind the hello. After a failure, the next frame tries again. */
    private void connect() {
        attemptNanos = System.nanoTime();
        ChannelFuture connecting = dialling.bootstrap.connect();
        var made = connecting.channel();
        channel = made;
        var hello = dialling.hello.get();
        var _ = made.write(made.alloc()
                .ioBuffer(Integer.BYTES + hello.length)
                .writeInt(hello.length)
                .writeBytes(hello));
        var _ = connecting.addListener(_ -> {
            if (Dial.failureOf(connecting) == null) {
                dialling.destination.onReached();
                made.flush();
                dialling.onConnected.run();
            } else {
                var _ = dialling.destination.movesOn();
                close(made);
                if (made.equals(channel)) {
                    takeTheirs();
                }
            }
        });
    }

    /** As one buffer, with each frame behind its length. Any frame may be lost. */
    private void put(Channel out, long nowNanos) {
        int bytes = 0;
        for (var waiting : packet) {
            bytes += Integer.BYTES + waiting.frame.length;
        }
        var buffer = out.alloc().ioBuffer(bytes);
        for (var waiting : packet) {
            buffer.writeInt(waiting.frame.length).writeBytes(waiting.frame);
            counts.onFrame(waiting.frame);
            if (notesHolds) {
                long heldNanos = Math.clamp(nowNanos - waiting.sinceNanos, 0, Turns.LONGEST_HOLD_NANOS);
                int at = buffer.writerIndex() - Integer.BYTES;
                buffer.setIntLE(at, buffer.getIntLE(at) + (int) TimeUnit.NANOSECONDS.toMicros(heldNanos));
            }
        }
        var _ = out.write(buffer);
    }
}
