package ringwatch.base.config;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** The authorities in {@code authority.pem}. There are two while one replaces another. */
public record Trust(List<X509Certificate> authorities) {
    public static Trust in(Path file) {
        return new Trust(Pem.read(file).certificates());
    }

    public static Trust of(String pem) throws CertificateException {
        var all = CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8)));
        return new Trust(all.stream().map(X509Certificate.class::cast).toList());
    }

    public X509ExtendedTrustManager manager() {
        return managerAt(null);
    }

    /** Whether the chain comes from one of these, even if it has ended since. */
    public boolean hasIssued(List<X509Certificate> chain) {
        var issued = chain.stream().map(X509Certificate::getNotBefore).max(Comparator.naturalOrder());
        try {
            managerAt(issued.orElseThrow())
                    .checkClientTrusted(
                            chain.toArray(X509Certificate[]::new),
                            chain.getFirst().getPublicKey().getAlgorithm());
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    /** With null, each check goes by its own time. */
    private X509ExtendedTrustManager managerAt(@Nullable Date date) {
        try {
            var anchors =
                    authorities.stream().map(it -> new TrustAnchor(it, null)).collect(Collectors.toSet());
            var rules = new PKIXBuilderParameters(anchors, null);
            rules.setRevocationEnabled(false);
            rules.setDate(date);
            var factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(rules));
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
