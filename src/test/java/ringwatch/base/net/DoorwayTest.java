package ringwatch.base.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DoorwayTest {
    private static final int FLOOD = 10_000;

    private final Doorway doorway = new Doorway(1, 1);

    /** What Netty's acceptor does with a connection that comes before the server has an event loop for it. */
    private final EmbeddedChannel portWithNoLoopYet = new EmbeddedChannel(doorway, new ChannelInboundHandlerAdapter() {
        @Override
        public void channelRead(ChannelHandlerContext port, Object accepted) {
            ((Channel) accepted).unsafe().closeForcibly();
        }
    });

    @Test
    void aConnectionThatNoLoopTookDoesNotFailTheClose() {
        portWithNoLoopYet.writeInbound(new NioSocketChannel());

        assertThatNoException().isThrownBy(doorway::close);
    }

    @Test
    void norTheCallerThatNeedsItsPlace() {
        portWithNoLoopYet.writeInbound(new NioSocketChannel());

        assertThatNoException().isThrownBy(() -> portWithNoLoopYet.writeInbound(new NioSocketChannel()));
    }

    @Test
    void aFloodOfStrangersIsLetInAtAPace() {
        var port = new EmbeddedChannel(new Doorway(FLOOD, FLOOD));
        var flood = callers("10.0.0.1", FLOOD);

        long began = System.nanoTime();
        port.writeInbound(flood);
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) + 1;

        assertThat((long) port.inboundMessages().size()).isLessThanOrEqualTo(65 + 2 * millis);
    }

    @Test
    void aCallerFromAnotherAddressPassesAFlood() {
        var port = new EmbeddedChannel(new Doorway(1000, 1000));
        var other = callers("10.0.0.2", 1);
        port.writeInbound(callers("10.0.0.1", FLOOD));
        port.inboundMessages().clear();

        port.writeInbound(other);
        while (port.inboundMessages().size() < 2 && !port.inboundMessages().contains(other[0])) {
            port.runPendingTasks();
        }

        assertThat(port.inboundMessages().stream().limit(2)).contains(other[0]);
    }

    @Test
    void callersThatShowWhoTheyAreDoNotWait() {
        var paced = new Doorway(FLOOD, FLOOD);
        var port = new EmbeddedChannel(paced);

        for (var caller : callers("10.0.0.1", FLOOD)) {
            port.writeInbound(caller);
            assertThat(port.<Object>readInbound()).isSameAs(caller);
            paced.keep((Channel) caller);
        }
    }

    private static Object[] callers(String host, int count) {
        var address = new InetSocketAddress(InetAddress.ofLiteral(host), 1);
        return Stream.generate(() -> new EmbeddedChannel() {
                    @Override
                    protected SocketAddress remoteAddress0() {
                        return address;
                    }
                })
                .limit(count)
                .toArray();
    }
}
