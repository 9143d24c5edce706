package ringwatch.base.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import ringwatch.base.config.Credentials;

/** Mutual TLS between nodes: each side shows a certificate from the cluster's authority, and trusts no other. */
public record MutualTls(SslContext accepting, SslContext connecting) {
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
}
