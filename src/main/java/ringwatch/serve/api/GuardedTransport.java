package ringwatch.serve.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.Optional;
import ringwatch.base.net.Doorway;

/**
 * Puts a {@link Doorway}, the {@link Handshakes} and the screen for {@link Upgrades} before Vert.x, which itself tells of a
 * connection only once its first request has come.
 */
final class GuardedTransport extends EpollTransport {
    private final Doorway doorway;
    private final Optional<Handshakes> handshakes;

    private GuardedTransport(Doorway doorway, Optional<Handshakes> handshakes) {
        this.doorway = doorway;
        this.handshakes = handshakes;
    }

    static Transport of(Doorway doorway, Optional<Handshakes> handshakes) {
        return new TransportInternal("epoll", true, null, new GuardedTransport(doorway, handshakes));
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
                handshakes.ifPresent(tls -> port.pipeline().addLast(tls.acceptorFor(bootstrap.config())));
            }
        }));
    }
}
