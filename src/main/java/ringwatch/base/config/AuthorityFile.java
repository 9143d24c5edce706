package ringwatch.base.config;

import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Trusts whoever is in {@code authority.pem} at each handshake, so that a program which runs for long follows a change of authority.
 * Any thread may call.
 */
public final class AuthorityFile extends X509ExtendedTrustManager {
    private record Reading(Pem pem, X509ExtendedTrustManager manager) {}

    private final Path file;
    private @Nullable Reading last;

    public AuthorityFile(Path file) {
        this.file = file;
    }

    /** While the file cannot be used, as when it is half copied, the last authorities stay. Throws if there never were any. */
    public synchronized X509ExtendedTrustManager read() throws CertificateException {
        try {
            var pem = Pem.read(file);
            if (last == null || !last.pem.equals(pem)) {
                last = new Reading(pem, new Trust(pem.certificates()).manager());
            }
            return last.manager;
        } catch (BadCertificate e) {
            if (last == null) {
                throw new CertificateException(e.getMessage(), e);
            }
            return last.manager;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        read().checkServerTrusted(chain, type, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        read().checkServerTrusted(chain, type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        read().checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        throw new CertificateException("This program calls nodes, and accepts no client");
    }

    /** Only a server tells them to its peers. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
