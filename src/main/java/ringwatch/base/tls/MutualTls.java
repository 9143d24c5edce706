package ringwatch.base.tls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import ringwatch.base.config.Credentials;
import ringwatch.base.net.Doorway;

/**
 * Mutual TLS between nodes: each side shows a certificate from the cluster's authority, and trusts no other, nor that of a
 * node which has left. Any thread may call.
 */
public final class MutualTls {
    private final SslContext accepting;
    private final SslContext connecting;
    private final Set<String> revoked = ConcurrentHashMap.newKeySet();
    private final Map<Channel, String> subjects = new ConcurrentHashMap<>();

    private MutualTls(SslContext accepting, SslContext connecting) {
        this.accepting = accepting;
        this.connecting = connecting;
    }

    public static MutualTls of(Credentials credentials) {
        var certificate = credentials.certificate().toFile();
        var key = credentials.key().toFile();
        var authority = credentials.authority().toFile();
        try {
            return new MutualTls(
                    SslContextBuilder.forServer(certificate, key)
                            .trustManager(authority)
                            .clientAuth(ClientAuth.REQUIRE)
                            .build(),
                    SslContextBuilder.forClient()
                            .keyManager(certificate, key)
                            .trustManager(authority)
                            .build());
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    public SslContext accepting() {
        return accepting;
    }

    public void secureAccepted(Channel channel) {
        secure(channel, accepting.newHandler(channel.alloc()));
    }

    public void secureDialled(Channel channel, String host, int port) {
        secure(channel, connecting.newHandler(channel.alloc(), host, port));
    }

    /** For good, since ids are never used again. Connections that are open end too. */
    public void shutOut(Collection<Integer> nodes) {
        nodes.forEach(node -> revoked.add(Credentials.subjectOf(node)));
        subjects.forEach((channel, subject) -> {
            if (revoked.contains(subject)) {
                Doorway.drop(channel);
            }
        });
    }

    private void secure(Channel channel, SslHandler tls) {
        channel.pipeline().addLast(tls, new Revocation(tls));
    }

    /** It looks after the handshake, since one that resumes a session asks no trust manager. */
    private final class Revocation extends ChannelInboundHandlerAdapter {
        private final SslHandler tls;
        private boolean isRefused;

        Revocation(SslHandler tls) {
            this.tls = tls;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess() && !admits(context.channel())) {
                isRefused = true;
                // At once, or what was waiting for the handshake would still be sent.
                context.channel().unsafe().close(context.channel().voidPromise());
            }
            context.fireUserEventTriggered(event);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (isRefused) {
                ReferenceCountUtil.release(bytes);
            } else {
                context.fireChannelRead(bytes);
            }
        }

        private boolean admits(Channel channel) {
            try {
                var subject = tls.engine().getSession().getPeerPrincipal().getName();
                subjects.put(channel, subject);
                var _ = channel.closeFuture().addListener(_ -> subjects.remove(channel));
                return !revoked.contains(subject);
            } catch (SSLPeerUnverifiedException _) {
                return false;
            }
        }
    }
}
