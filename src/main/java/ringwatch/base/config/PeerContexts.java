package ringwatch.base.config;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLException;

/** A node's identity as the TLS library holds it, for each end of a connection between nodes. */
public record PeerContexts(SslContext accepting, SslContext connecting) {
    static PeerContexts of(NodeIdentity identity) throws SSLException {
        var authorities = identity.trust().authorities();
        return new PeerContexts(
                SslContextBuilder.forServer(identity.key(), identity.chain())
                        .trustManager(authorities)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(identity.key(), identity.chain())
                        .trustManager(authorities)
                        .build());
    }

    /** Lets the node dial itself in memory, so that it is judged by the very code that its peers use, in both roles. */
    void tryHandshake(String host) throws SSLException {
        var server = accepting.newHandler(ByteBufAllocator.DEFAULT);
        var client = connecting.newHandler(ByteBufAllocator.DEFAULT, host, 0);
        var accepted = endWith(server);
        var dialled = endWith(client);
        try {
            while (!dialled.outboundMessages().isEmpty()) {
                carry(dialled, accepted);
                carry(accepted, dialled);
            }
            for (var end : List.of(client, server)) {
                if (!end.handshakeFuture().isSuccess()) {
                    throw new SSLException(
                            "It did not finish", end.handshakeFuture().cause());
                }
            }
        } catch (DecoderException e) {
            throw new SSLException(e);
        } finally {
            discard(accepted);
            discard(dialled);
        }
    }

    /** A pause of the process says nothing about the files. */
    private static EmbeddedChannel endWith(SslHandler tls) {
        tls.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(tls);
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private static void discard(EmbeddedChannel end) {
        var _ = end.close();
        end.releaseOutbound();
    }
}
