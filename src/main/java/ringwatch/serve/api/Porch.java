package ringwatch.serve.api;

import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.NodeIdentity;

/**
 * Keeps each new connection on threads of its own, through its TLS handshake and until its first request shows who calls. Anybody
 * can start those without end, and can make a connection cost any time afterwards, with malformed or cancelled requests. So half
 * of the threads that serve requests get only connections that began with a good token, and the other half get the rest. Vert.x
 * cannot move one later. It takes each for a plain one, and tells HTTP's version from its first bytes.
 */
final class Porch implements AutoCloseable {
    /** For the first request, once any bytes have come. A client may be waiting for what only Vert.x can answer. */
    private static final long PATIENCE_MILLIS = 1000;

    private final Duration idle;
    private final Predicate<String> isGood;
    private final EventLoopGroup loops;
    private final AtomicInteger ofKnown = new AtomicInteger();
    private final AtomicInteger ofStrangers = new AtomicInteger();
    private volatile @Nullable SslContext tls;

    /** Takes the test of an {@code Authorization} header, which must not wait. */
    Porch(Optional<Credentials> tlsCredentials, int threads, Duration idle, Predicate<String> isGood) {
        tlsCredentials.ifPresent(credentials -> {
            tls = contextOf(credentials.identity());
            credentials.onChange(identity -> tls = contextOf(identity));
        });
        this.idle = idle;
        this.isGood = isGood;
        this.loops = new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory("api-porch"), EpollIoHandler.newFactory());
    }

    /** The port's handler that takes each accepted connection, in place of Netty's. */
    ChannelHandler acceptorFor(ServerBootstrapConfig server) {
        var receiving = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOptions(server.childOptions());
                var context = tls;
                if (context != null) {
                    channel.pipeline().addLast(context.newHandler(channel.alloc()));
                }
                channel.pipeline()
                        .addLast(new ReadTimeoutHandler(idle.toMillis(), TimeUnit.MILLISECONDS), new Mover(server));
            }
        };
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext port, Object accepted) {
                var channel = (Channel) accepted;
                channel.pipeline().addLast(receiving);
                var _ = loops.register(channel);
            }
        };
    }

    @Override
    public void close() {
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static SslContext contextOf(NodeIdentity identity) {
        try {
            return SslContextBuilder.forServer(identity.key(), identity.chain())
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            ApplicationProtocolNames.HTTP_2,
                            ApplicationProtocolNames.HTTP_1_1))
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Null if Vert.x has no thread yet, or no longer. */
    private @Nullable EventLoop loopFor(boolean isKnown, EventLoopGroup serving) {
        var all = new ArrayList<EventLoop>();
        serving.forEach(loop -> all.add((EventLoop) loop));
        int turn = 2 * (isKnown ? ofKnown : ofStrangers).getAndIncrement() + (isKnown ? 0 : 1);
        return all.isEmpty() ? null : all.get(Math.floorMod(turn, all.size()));
    }

    /** Holds what has come until the connection has changed threads. Owned by the thread that has the connection. */
    private final class Mover extends ChannelInboundHandlerAdapter {
        private final ServerBootstrapConfig server;
        private final FirstRequest first = new FirstRequest();
        private @Nullable ScheduledFuture<?> patience;
        private boolean isMoving;

        Mover(ServerBootstrapConfig server) {
            this.server = server;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            first.add((ByteBuf) bytes);
            ReferenceCountUtil.release(bytes);
            if (isMoving) {
                return;
            }
            var authorization = first.authorization(context);
            if (authorization != null) {
                leave(context, isGood.test(authorization));
            } else if (patience == null) {
                patience = context.executor()
                        .schedule(() -> leave(context, false), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Listener.onBrokenConnection(cause);
            var _ = context.close();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            stopWaiting();
            first.close();
        }

        private void leave(ChannelHandlerContext context, boolean isKnown) {
            isMoving = true;
            stopWaiting();
            context.channel().config().setAutoRead(false);
            context.pipeline().remove(ReadTimeoutHandler.class);
            var _ = context.deregister().addListener(_ -> move(context, loopFor(isKnown, server.childGroup())));
        }

        private void stopWaiting() {
            if (patience != null) {
                patience.cancel(false);
            }
        }

        private void move(ChannelHandlerContext context, @Nullable EventLoop loop) {
            var channel = context.channel();
            var moved = channel.newPromise().addListener(registered -> {
                if (registered.isSuccess()) {
                    serve(context);
                } else {
                    abandon(channel);
                }
            });
            if (loop == null) {
                abandon(channel);
            } else {
                var _ = loop.register(moved);
            }
        }

        private void serve(ChannelHandlerContext context) {
            context.channel().config().setAutoRead(true);
            context.pipeline().addLast(server.childHandler());
            context.fireChannelRead(first.bytes());
            context.fireChannelReadComplete();
            context.pipeline().remove(this);
        }

        /** Netty frees no handler of a channel that closes while no thread has it. */
        private static void abandon(Channel channel) {
            channel.unsafe().close(channel.voidPromise());
            while (channel.pipeline().last() != null) {
                channel.pipeline().removeLast();
            }
        }
    }
}
