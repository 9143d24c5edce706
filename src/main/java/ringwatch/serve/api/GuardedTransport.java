package ringwatch.serve.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import ringwatch.base.net.Doorway;

/**
 * Puts a {@link Doorway}, the {@link Porch} and the screen for {@link Upgrades} before Vert.x, which itself tells of a
 * connection only once its first request has come.
 */
final class GuardedTransport extends EpollTransport {
    private final Doorway doorway;
    private final Porch porch;

    private GuardedTransport(Doorway doorway, Porch porch) {
        this.doorway = doorway;
        this.porch = porch;
    }

    static Transport of(Doorway doorway, Porch porch) {
        return new TransportInternal("epoll", true, null, new GuardedTransport(doorway, porch));
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        var vertx = bootstrap.config().childHandler();
        bootstrap.childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel connection) {
                Upgrades.screen(connection.pipeline().addLast(vertx));
            }
        });
        super.configure(config, domainSocket, bootstrap.handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel port) {
                port.pipeline().addLast(doorway);
                port.pipeline().addLast(porch.acceptorFor(bootstrap.config()));
            }
        }));
    }
}
