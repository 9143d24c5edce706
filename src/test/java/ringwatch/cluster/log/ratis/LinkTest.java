package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import ringwatch.base.net.Dial;
import ringwatch.base.net.DrawsThePortItDials;

class LinkTest {
    @Test
    void aCallThatReachesItselfIsRefusedAndLeavesThePortToItsMember() throws Exception {
        int port = Members.freePort();
        var answer = new CompletableFuture<Message>();
        try (var loop = new LogLoop(answer::completeExceptionally)) {
            var link = new Link(
                    loop,
                    new Seat(1, "127.0.0.1:" + port),
                    new Message.Hello("cluster", 0, 1),
                    Optional.empty(),
                    LinkTest::socketThatDrawsThePortItDials);

            loop.execute(() -> {
                var _ = link.call(new Message.RollCall()).thenAccept(answer::complete);
            });

            assertThat(answer.get(30, TimeUnit.SECONDS)).isInstanceOf(Message.Refused.class);
            assertThat(link.isRefused()).isTrue();
            assertThatNoException()
                    .isThrownBy(() -> new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close());
        }
    }

    /** Its address is one that no other program uses, since connections to different ports may draw the same one. */
    @Test
    void aMemberCanListenOnAPortThatALinkHasDrawn() throws Exception {
        var own = InetAddress.getByName("127.0.42.42");
        try (var loop = new LogLoop(_ -> {});
                var called = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var socket = Dial.socket();
            loop.sockets().register(socket).sync();
            socket.connect(called.getLocalSocketAddress(), new InetSocketAddress(own, 0))
                    .sync();
            int drawn = ((InetSocketAddress) socket.localAddress()).getPort();

            assertThatNoException().isThrownBy(() -> new ServerSocket(drawn, 1, own).close());
        }
    }

    private static Channel socketThatDrawsThePortItDials() {
        var channel = new EpollSocketChannel();
        channel.pipeline().addLast(new DrawsThePortItDials());
        return channel;
    }
}
