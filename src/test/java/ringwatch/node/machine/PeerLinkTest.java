package ringwatch.node.machine;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import ringwatch.base.net.Destination;
import ringwatch.base.net.DrawsThePortItDials;
import ringwatch.tools.cli.FreePorts;

class PeerLinkTest {
    private final CompletableFuture<String> outcome = new CompletableFuture<>();

    @Test
    void aLinkThatReachesItselfHearsNothingAndLeavesThePortToItsNode() throws Exception {
        var threads = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (var ports = new FreePorts(1)) {
            var bootstrap = new Bootstrap()
                    .group(threads)
                    .channel(EpollSocketChannel.class)
                    .remoteAddress(InetAddress.getLoopbackAddress(), ports.base())
                    .handler(new CombinedChannelDuplexHandler<>(new Ear(), new DrawsThePortItDials()));
            var dialling = new PeerLink.Dialling(bootstrap, new Destination("127.0.0.1"), () -> new byte[4], () -> {});
            var link = new PeerLink(dialling, new Ticker(threads.next()), new SentCounts(_ -> "any"), false);

            link.sendAtOnce(new byte[4]);

            assertThat(outcome.get(30, SECONDS)).isEqualTo("closed");
            assertThatNoException()
                    .isThrownBy(() -> new ServerSocket(ports.base(), 1, InetAddress.getLoopbackAddress()).close());
        } finally {
            threads.shutdownGracefully(0, 0, SECONDS).sync();
        }
    }

    private final class Ear extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            outcome.complete("heard itself");
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            outcome.complete("closed");
        }
    }
}
