package ringwatch.node.machine;

import com.esotericsoftware.kryo.io.Input;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.Credentials;
import ringwatch.base.model.Member;
import ringwatch.base.model.Since;
import ringwatch.base.net.Addresses;
import ringwatch.base.net.Destination;
import ringwatch.base.net.Dial;
import ringwatch.base.net.Doorway;
import ringwatch.base.net.UnmetPeers;
import ringwatch.base.tls.MutualTls;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.FormatTag;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.machine.Turns.Haste;

/**
 * Frames over TCP. Each <i>line</i> has a connection to every other node and a thread of its own, so that it holds up no other.
 * Either node may make a connection, but on the lines for small frames both settle on the one that the lower id made, so that
 * TCP's acknowledgements ride on answers instead of doubling the packets.
 */
public final class TcpTransport implements Transport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TcpTransport.class);
    private static final Codec<EarlierHello> EARLIER_HELLO = Codec.of(EarlierHello.class);
    private static final Codec<Hello> HELLO = Codec.of(Hello.class);

    private enum Line {
        /** Its thread also accepts, so it is the first to close. */
        LARGE("mesh-large", 32 << 20),
        /** Nearly all that it carries is from or for the front loop, which runs on its thread. */
        MAIN("front", 8 << 20),
        BACKGROUND("mesh-background", 32 << 20),
        QUESTIONS("check-sockets", 8 << 20);

        final String threadName;

        /** With more than this unsent, frames to that node are dropped. */
        final int unsentBytes;

        Line(String threadName, int unsentBytes) {
            this.threadName = threadName;
            this.unsentBytes = unsentBytes;
        }

        /** Otherwise it has a connection for each direction, if it can. */
        boolean isShared() {
            return this == MAIN || this == QUESTIONS;
        }

        WriteBufferWaterMark waterMark() {
            return new WriteBufferWaterMark(unsentBytes / 2, unsentBytes);
        }
    }

    private record Links(
            PeerLink main, PeerLink questions, PeerLink large, PeerLink background, AtomicBoolean isHeard) {
        PeerLink on(Line line) {
            return switch (line) {
                case MAIN -> main;
                case QUESTIONS -> questions;
                case LARGE -> large;
                case BACKGROUND -> background;
            };
        }

        /** The other node may be unable to call, and this one have nothing to send. One that is silent is not worth the calls. */
        void keepOpen() {
            if (isHeard.getAndSet(false)) {
                List.of(questions, large, background).forEach(PeerLink::keepOpen);
            }
        }
    }

    private static final int KEEP_OPEN_MILLIS = 500;

    /** An idle connection is probed so often, since the other end may have given it up during a cut. */
    private static final int IDLE_SECONDS = 3;

    private static final int CONNECT_MILLIS = 500;

    /** After a partition, TCP would wait out a long back-off. A new connection is quicker. */
    private static final int UNACKNOWLEDGED_MILLIS = 1500;

    /** The first frame on a connection. It gains no more components, since every release must be able to read it. */
    private record Hello(
            String cluster,
            int from,
            int to,
            Line line,
            @Since(4) @Nullable Formats formats) {
        static Hello in(byte[] frame) {
            if (FormatTag.pass(new Input(frame)) > Formats.LAST_UNTAGGED) {
                return HELLO.decode(frame);
            }
            var earlier = EARLIER_HELLO.decode(frame);
            return new Hello(earlier.cluster, earlier.from, earlier.to, Line.MAIN, null);
        }
    }

    /** All that the greetings of formats 1 to 3 have in common. */
    private record EarlierHello(String cluster, int from, int to) {}

    private record Caller(int node, Line line) {}

    private final String cluster;
    private final Member self;
    private final Optional<MutualTls> tls;
    private final List<EventLoopGroup> threads = new ArrayList<>();
    private final Map<Line, Ticker> tickers = new EnumMap<>(Line.class);
    private final Map<Integer, Links> links = new ConcurrentHashMap<>();
    private final Map<Caller, Channel> inbound = new ConcurrentHashMap<>();
    private final Doorway doorway = Doorway.forNodes();
    private final UnmetPeers unmet = new UnmetPeers(LOG);
    private volatile Formats formats = Formats.WRITTEN;
    private volatile Receiver receiver = (_, _) -> {};
    private final SentCounts counts = new SentCounts(frame -> receiver.kindOf(frame));

    TcpTransport(UUID cluster, Member self, Optional<Credentials> credentials) {
        this(cluster, self, credentials, "");
    }

    public TcpTransport(UUID cluster, Member self, Optional<Credentials> credentials, String threadPrefix) {
        this.cluster = cluster.toString();
        this.self = self;
        this.tls = credentials.map(MutualTls::of);
        for (var line : Line.values()) {
            threads.add(new MultiThreadIoEventLoopGroup(
                    1, threadNamed(threadPrefix + line.threadName), EpollIoHandler.newFactory()));
            tickers.put(line, new Ticker(threads.getLast().next()));
        }
        // A connection moves to its line's thread after the hello, so the handshake holds up no question.
        new ServerBootstrap()
                .group(ticker(Line.LARGE).loop())
                .channel(EpollServerSocketChannel.class)
                .handler(doorway)
                .childHandler(initializer(this::setUpInbound))
                .bind(Addresses.own(self.host()), self.meshPort())
                .syncUninterruptibly();
        var _ = ticker(Line.BACKGROUND)
                .loop()
                .scheduleWithFixedDelay(
                        () -> links.values().forEach(Links::keepOpen),
                        KEEP_OPEN_MILLIS,
                        KEEP_OPEN_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    @Override
    public void listen(Receiver newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void meet(List<Member> members) {
        for (var member : members) {
            links.computeIfAbsent(member.id(), _ -> linksTo(member));
            for (var line : Line.values()) {
                settleWith(new Caller(member.id(), line));
            }
        }
    }

    @Override
    public void shutOut(List<Integer> left) {
        tls.ifPresent(mutual -> mutual.shutOut(left));
    }

    @Override
    public String unmet(IntPredicate nodes) {
        return unmet.describe(nodes);
    }

    @Override
    public void send(int to, byte[] frame) {
        send(to, frame, Way.NEXT_PACKET);
    }

    @Override
    public void send(int to, byte[] frame, Way way) {
        var link = links.get(to);
        if (link != null) {
            switch (way) {
                case AT_ONCE -> link.main.sendAtOnce(frame);
                case NEXT_PACKET -> link.main.send(frame, Haste.NEXT_PACKET);
                case ALONG -> link.main.send(frame, Haste.ALONG);
                case QUESTION -> link.questions.send(frame, Haste.NEXT_PACKET);
                case URGENT_QUESTION -> link.questions.send(frame, Haste.URGENT);
                case LARGE -> link.large.sendAtOnce(frame);
                case BACKGROUND -> link.background.sendAtOnce(frame);
            }
        }
    }

    @Override
    public void sendOpen(int to, Supplier<byte[]> frame) {
        var link = links.get(to);
        if (link != null) {
            link.questions.sendOpen(frame);
        }
    }

    /** When it returns, the port is free. */
    @Override
    public void close() {
        threads.forEach(
                thread -> thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly());
    }

    /** From now on, it meets only nodes that can work in this format or a later one. */
    void require(int formatInForce) {
        formats = new Formats(formatInForce, Formats.NEWEST);
    }

    SentCounts counts() {
        return counts;
    }

    /** A loop on the thread of this name, if a line has one. Stop it before the transport closes. */
    Optional<QueuedLoop> loopOn(String thread, Consumer<Throwable> onFailure) {
        return Arrays.stream(Line.values())
                .filter(line -> line.threadName.equals(thread))
                .findAny()
                .map(line -> SocketLoop.started(thread, ticker(line).loop(), onFailure));
    }

    private static ThreadFactory threadNamed(String name) {
        return task -> {
            var thread = new FastThreadLocalThread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    private Ticker ticker(Line line) {
        return Objects.requireNonNull(tickers.get(line));
    }

    /** A node may call before this one has met it, or after. */
    private void settleWith(Caller caller) {
        var all = links.get(caller.node);
        var theirs = inbound.get(caller);
        if (all != null && theirs != null) {
            all.on(caller.line).offer(theirs, caller.line.isShared() && caller.node < self.id());
        }
    }

    /** The main line is never idle, so it is the first to learn that a node is back. No hedge should then wait for a handshake. */
    private Links linksTo(Member peer) {
        var questions = linkTo(peer, Line.QUESTIONS, () -> {});
        return new Links(
                linkTo(peer, Line.MAIN, self.id() < peer.id() ? questions::redial : () -> {}),
                questions,
                linkTo(peer, Line.LARGE, () -> {}),
                linkTo(peer, Line.BACKGROUND, () -> {}),
                new AtomicBoolean());
    }

    private PeerLink linkTo(Member peer, Line line, Runnable onConnected) {
        var destination = new Destination(peer.host());
        var bootstrap = new Bootstrap()
                .group(ticker(line).loop())
                .channelFactory((ChannelFactory<Channel>) Dial::socket)
                .resolver(destination.resolver())
                .remoteAddress(peer.host(), peer.meshPort())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, line.waterMark())
                .handler(initializer(channel -> {
                    tls.ifPresent(mutual -> mutual.secureDialled(channel, peer.host(), peer.meshPort()));
                    addFraming(channel, new Caller(peer.id(), line));
                }));
        var dialling = new PeerLink.Dialling(
                bootstrap,
                destination,
                () -> HELLO.encode(new Hello(cluster, self.id(), peer.id(), line, formats)),
                onConnected);
        return new PeerLink(dialling, ticker(line), counts, line == Line.QUESTIONS);
    }

    private void setUpInbound(Channel channel) {
        tls.ifPresent(mutual -> mutual.secureAccepted(channel));
        addFraming(channel, null);
    }

    private void addFraming(Channel channel, @Nullable Caller peer) {
        channel.pipeline()
                .addLast(
                        new DelayedAcks(),
                        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        new Inbound(peer),
                        new CloseOnError());
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                var config = channel.config();
                config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS);
                config.setOption(ChannelOption.SO_KEEPALIVE, true);
                config.setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
                config.setOption(EpollChannelOption.TCP_KEEPINTVL, IDLE_SECONDS);
                setUp.accept(channel);
            }
        };
    }

    private final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
        /** Null until the hello. */
        private @Nullable Caller from;

        Inbound(@Nullable Caller from) {
            this.from = from;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) throws IOException {
            var frame = ByteBufUtil.getBytes(buffer);
            if (from != null) {
                receiver.receive(from.node, frame);
            } else if (context.channel().isOpen()) {
                greet(Hello.in(frame), context.channel());
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // A new connection is still on the accepting thread.
            if (from != null && from.line.isShared() && ticker(from.line).loop().inEventLoop()) {
                var all = links.get(from.node);
                if (all != null) {
                    all.on(from.line).onHeard();
                    all.isHeard.setRelease(true);
                }
            }
            context.fireChannelReadComplete();
        }

        @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the old connection to close.
        private void greet(Hello hello, Channel channel) throws IOException {
            if (!hello.cluster.equals(cluster) || hello.to != self.id()) {
                throw new IOException("The caller wants node " + hello.to + " of cluster " + hello.cluster);
            }
            if (!unmet.admit(hello.from, hello.formats, formats)) {
                channel.close();
                return;
            }
            var caller = new Caller(hello.from, hello.line);
            from = caller;
            doorway.keep(channel);
            channel.config().setWriteBufferWaterMark(hello.line.waterMark());
            channel.deregister()
                    .addListener(_ -> ticker(hello.line)
                            .loop()
                            .register(channel)
                            .addListener(_ -> {
                                var replaced = inbound.put(caller, channel);
                                if (replaced != null) {
                                    replaced.close();
                                }
                                settleWith(caller);
                            }));
        }
    }

    private static final class CloseOnError extends ChannelInboundHandlerAdapter {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The next frame makes a new connection.
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.info("Closing the connection with {}: {}", context.channel().remoteAddress(), cause.toString());
            context.close();
        }
    }
}
