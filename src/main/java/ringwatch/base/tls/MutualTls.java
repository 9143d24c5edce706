package ringwatch.base.tls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.NodeIdentity;
import ringwatch.base.config.PeerContexts;
import ringwatch.base.net.Doorway;

/**
 * Mutual TLS between nodes: each side shows a node's certificate from a trusted authority, and takes no other, nor that of a
 * node which has left. New certificates serve new connections. Any thread may call.
 */
public final class MutualTls {
    private final Set<Integer> left = ConcurrentHashMap.newKeySet();
    private final Map<Channel, List<X509Certificate>> peers = new ConcurrentHashMap<>();
    private volatile NodeIdentity identity;

    private MutualTls(NodeIdentity identity) {
        this.identity = identity;
    }

    public static MutualTls of(Credentials credentials) {
        var tls = new MutualTls(credentials.identity());
        credentials.onChange(tls::adopt);
        return tls;
    }

    /** Connections that are open stay, unless their peer's authority is trusted no more. They may outlive the certificate that it showed. */
    private void adopt(NodeIdentity next) {
        identity = next;
        dropPeers(chain -> !next.trust().hasIssued(chain));
    }

    public SslContext accepting() {
        return identity.contexts().accepting();
    }

    public void secureAccepted(Channel channel) {
        secure(channel, first -> first.accepting().newHandler(channel.alloc()));
    }

    public void secureDialled(Channel channel, String host, int port) {
        secure(channel, first -> first.connecting().newHandler(channel.alloc(), host, port));
    }

    /** For good, since ids are never used again. Connections that are open end too. */
    public void shutOut(Collection<Integer> nodes) {
        left.addAll(nodes);
        dropPeers(chain -> !isOfMember(chain));
    }

    private boolean isOfMember(List<X509Certificate> chain) {
        return NodeIdentity.nodeOf(chain.getFirst()).stream().anyMatch(node -> !left.contains(node));
    }

    private void dropPeers(Predicate<List<X509Certificate>> isUnwanted) {
        peers.forEach((channel, chain) -> {
            if (isUnwanted.test(chain)) {
                // Its own thread may read on before it gets to closing it.
                peers.remove(channel);
                Doorway.drop(channel);
            }
        });
    }

    private void secure(Channel channel, Function<PeerContexts, SslHandler> handshake) {
        var first = identity;
        var tls = handshake.apply(first.contexts());
        channel.pipeline().addLast(tls, new Revocation(tls, first));
    }

    /** It looks after the handshake, since one that resumes a session asks no trust manager. */
    private final class Revocation extends ChannelInboundHandlerAdapter {
        private final SslHandler tls;

        /** The handshake goes by this to its end, also if another has been adopted by then. */
        private final NodeIdentity first;

        Revocation(SslHandler tls, NodeIdentity first) {
            this.tls = tls;
            this.first = first;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess() && !admits(context.channel())) {
                peers.remove(context.channel());
                // At once, or what was waiting for the handshake would still be sent.
                context.channel().unsafe().close(context.channel().voidPromise());
            }
            context.fireUserEventTriggered(event);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (!peers.containsKey(context.channel())) {
                ReferenceCountUtil.release(bytes);
            } else {
                context.fireChannelRead(bytes);
            }
        }

        private boolean admits(Channel channel) {
            try {
                var chain = Stream.of(tls.engine().getSession().getPeerCertificates())
                        .map(X509Certificate.class::cast)
                        .toList();
                peers.put(channel, chain);
                var _ = channel.closeFuture().addListener(_ -> peers.remove(channel));
                var present = identity;
                return isOfMember(chain)
                        && (present.equals(first) || present.trust().hasIssued(chain));
            } catch (SSLPeerUnverifiedException _) {
                return false;
            }
        }
    }
}
