package ringwatch.base.net;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import org.junit.jupiter.api.Test;

class DoorwayTest {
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
}
