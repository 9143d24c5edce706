package ringwatch.serve.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import ringwatch.base.net.Doorway;

/** Puts a {@link Doorway} before Vert.x, which itself tells of a connection only once its first request has come. */
final class GuardedTransport extends EpollTransport {
    private final Doorway doorway;

    private GuardedTransport(Doorway doorway) {
        this.doorway = doorway;
    }

    static Transport of(Doorway doorway) {
        return new TransportInternal("epoll", true, null, new GuardedTransport(doorway));
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap.handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel port) {
                port.pipeline().addLast(doorway);
            }
        }));
    }
}
