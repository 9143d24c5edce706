package ringwatch.cluster.log.ratis;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.net.Addresses;
import ringwatch.base.net.Doorway;
import ringwatch.base.net.UnmetPeers;
import ringwatch.base.wire.Formats;

/** Where the other members call this one. Their calls are carried out on the loop, in the order of each connection. */
final class Port implements AutoCloseable {
    /** The end of a connection that its caller gave up during a cut may never arrive. */
    private static final int UNUSED_SECONDS = 10;

    private final Context context;
    private final Callee callee;
    private final Consumer<Message.Hello> onGreeted;
    private final Doorway doorway = Doorway.forNodes();
    private final ChannelGroup channels;
    private final UnmetPeers unmet;

    interface Callee {
        /** May complete on any thread. A failure of either kind is passed on as a refusal. */
        CompletableFuture<Message> answer(int from, Frame frame) throws IOException;
    }

    Port(Context context, Callee callee, Consumer<Message.Hello> onGreeted) {
        this.onGreeted = onGreeted;
        this.context = context;
        this.callee = callee;
        unmet = new UnmetPeers(context.logger());
        channels = new DefaultChannelGroup(context.loop().sockets(), true);
    }

    static InetSocketAddress addressOf(Seat self, Context context) {
        return new InetSocketAddress(
                Addresses.own(self.host()), context.hazards().listeningPort(self.port()));
    }

    void open(InetSocketAddress address) throws IOException {
        var bound = new ServerBootstrap()
                .group(context.loop().sockets())
                .channel(EpollServerSocketChannel.class)
                .handler(doorway)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("The log cannot listen on " + address, bound.cause());
        }
        channels.add(bound.channel());
    }

    private void accept(Channel channel) {
        channels.add(channel);
        context.tls().ifPresent(tls -> tls.secureAccepted(channel));
        channel.pipeline()
                .addLast(new ReadTimeoutHandler(UNUSED_SECONDS), new Progress(), new Frame.Decoder(), new Calls());
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly(Settings.CALL_TIMEOUT.toMillis());
    }

    /** On a slow network one message may take longer than its sender's patience. So the sender hears that bytes arrive. */
    private static final class Progress extends ChannelInboundHandlerAdapter {
        private final Stopwatch sinceWord = new Stopwatch();

        @Override
        public void channelRead(ChannelHandlerContext connection, Object bytes) {
            if (sinceWord.passed(Link.STALL.dividedBy(2))) {
                sinceWord.reset();
                var _ = connection.writeAndFlush(
                        new Frame(Frame.NO_CALL, new Message.Ping()).encode(connection.alloc()));
            }
            connection.fireChannelRead(bytes);
        }
    }

    private final class Calls extends SimpleChannelInboundHandler<Frame> {
        private Message.@Nullable Hello hello;

        @Override
        protected void channelRead0(ChannelHandlerContext connection, Frame frame) throws IOException {
            if (hello == null) {
                hello = greet(frame.message());
                doorway.keep(connection.channel());
                onGreeted.accept(hello);
                return;
            }
            CompletableFuture<Message> answer;
            try {
                answer = callee.answer(hello.from(), frame);
            } catch (IOException | IllegalStateException e) {
                answer = CompletableFuture.failedFuture(e);
            }
            if (frame.call() != Frame.NO_CALL) {
                var _ = answer.exceptionally(failure -> new Message.Refused(failure.toString()))
                        .thenAcceptAsync(
                                message -> {
                                    var _ = connection.writeAndFlush(
                                            new Frame(frame.call(), message).encode(connection.alloc()));
                                },
                                context.loop());
            }
        }

        private Message.Hello greet(Message first) throws IOException {
            if (!(first instanceof Message.Hello greeting
                    && greeting.cluster().equals(context.config().id().toString())
                    && greeting.to() == context.node())) {
                throw new IOException("The caller wants another node: " + first);
            }
            if (!unmet.admit(greeting.from(), greeting.formats(), Formats.WRITTEN)) {
                throw new IOException("The caller has no format in common with this node");
            }
            return greeting;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext connection, Throwable cause) {
            context.logger()
                    .debug(
                            "Closing the connection with {}",
                            connection.channel().remoteAddress(),
                            cause);
            var _ = connection.close();
        }
    }
}
