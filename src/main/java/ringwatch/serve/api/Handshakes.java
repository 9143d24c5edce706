package ringwatch.serve.api;

import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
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
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.NodeIdentity;

/**
 * Does TLS handshakes on threads of their own, since anybody can start them without end. A connection moves to a thread that
 * serves requests once its first bytes are decrypted. Vert.x takes it for a plain one, and tells HTTP's version from those bytes.
 */
final class Handshakes implements AutoCloseable {
    private final Duration idle;
    private final EventLoopGroup loops;
    private volatile SslContext tls;

    Handshakes(Credentials credentials, int threads, Duration idle) {
        this.tls = contextOf(credentials.identity());
        credentials.onChange(identity -> tls = contextOf(identity));
        this.idle = idle;
        this.loops = new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory("api-handshake"), EpollIoHandler.newFactory());
    }

    /** The port's handler that takes each accepted connection, in place of Netty's. */
    ChannelHandler acceptorFor(ServerBootstrapConfig server) {
        var securing = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOptions(server.childOptions());
                channel.pipeline()
                        .addLast(
                                tls.newHandler(channel.alloc()),
                                new ReadTimeoutHandler(idle.toMillis(), TimeUnit.MILLISECONDS),
                                new Mover(server));
            }
        };
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext port, Object accepted) {
                var channel = (Channel) accepted;
                channel.pipeline().addLast(securing);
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

    /** Holds what one turn of reading decrypts while the connection changes threads. Owned by the thread that has the connection. */
    private static final class Mover extends ChannelInboundHandlerAdapter {
        private final ServerBootstrapConfig server;
        private final Queue<Object> held = new ArrayDeque<>();

        Mover(ServerBootstrapConfig server) {
            this.server = server;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            held.add(bytes);
            if (held.size() == 1) {
                context.channel().config().setAutoRead(false);
                context.pipeline().remove(ReadTimeoutHandler.class);
                var _ = context.deregister().addListener(_ -> move(context));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Listener.onBrokenConnection(cause);
            var _ = context.close();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            held.forEach(ReferenceCountUtil::release);
        }

        private void move(ChannelHandlerContext context) {
            var channel = context.channel();
            var moved = channel.newPromise().addListener(registered -> {
                if (registered.isSuccess()) {
                    serve(context);
                } else {
                    abandon(channel);
                }
            });
            try {
                var _ = server.childGroup().register(moved);
            } catch (IllegalStateException _) {
                // Vert.x has no thread for it yet, or no longer.
                abandon(channel);
            }
        }

        private void serve(ChannelHandlerContext context) {
            context.channel().config().setAutoRead(true);
            context.pipeline().addLast(server.childHandler());
            while (!held.isEmpty()) {
                context.fireChannelRead(held.remove());
            }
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
