package ringwatch.base.config;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A company's authority, unlike the cluster's own: RSA, an intermediate, long subjects, and keys in PKCS#1. */
public final class HubAuthority {
    public static final Duration LIFETIME = Duration.ofDays(90);

    private static final X500Name ROOT = new X500Name("O=Hub,CN=Root");
    private static final X500Name ISSUING = new X500Name("O=Hub,CN=Issuing");

    private final KeyPair rootKeys = newKeys();
    private final KeyPair issuingKeys = newKeys();
    private final X509CertificateHolder root;
    private final X509CertificateHolder issuing;
    private long serial;

    public HubAuthority() throws Exception {
        root = sign(authority(ROOT, rootKeys), rootKeys);
        issuing = sign(authority(ISSUING, issuingKeys), rootKeys);
    }

    public String root() throws IOException {
        return pem(root);
    }

    /** Another certificate of the intermediate's name. */
    String otherIssuing(boolean hasSameKey, Duration lifetime) throws Exception {
        return pem(sign(
                certificate(ROOT, ISSUING, hasSameKey ? issuingKeys : newKeys(), lifetime)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(true)),
                rootKeys));
    }

    /** The intermediate under another root, for longer. */
    String crossSigned() throws Exception {
        return pem(sign(
                certificate(new X500Name("CN=Other"), ISSUING, issuingKeys, LIFETIME.multipliedBy(20))
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(true)),
                newKeys()));
    }

    public void issue(Credentials files, int node) throws Exception {
        issue(files, "C=DE,O=Hub\\, Ltd,CN=node-" + node, Blueprint.LOOPBACK, LIFETIME);
    }

    public void issue(Credentials files, String subject, String address, Duration lifetime, KeyPurposeId... uses)
            throws Exception {
        issue(files, subject, new GeneralName(GeneralName.iPAddress, address), lifetime, uses);
    }

    public void issue(Credentials files, String subject, GeneralName host, Duration lifetime, KeyPurposeId... uses)
            throws Exception {
        var keys = newKeys();
        var own = certificate(ISSUING, new X500Name(subject), keys, lifetime)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(host));
        if (uses.length > 0) {
            own.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses));
        }
        Files.writeString(files.key(), pem(keys.getPrivate()));
        Files.writeString(files.certificate(), pem(sign(own, issuingKeys), issuing));
    }

    private X509v3CertificateBuilder authority(X500Name subject, KeyPair keys) throws IOException {
        return certificate(ROOT, subject, keys, LIFETIME.multipliedBy(10))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
    }

    private X509v3CertificateBuilder certificate(X500Name issuer, X500Name subject, KeyPair keys, Duration lifetime) {
        var now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                BigInteger.valueOf(++serial),
                Date.from(now.minus(Duration.ofDays(7))),
                Date.from(now.plus(lifetime)),
                subject,
                keys.getPublic());
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder certificate, KeyPair keys) throws Exception {
        return certificate.build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate()));
    }

    private static KeyPair newKeys() throws Exception {
        var generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(2048);
        return generator.generateKeyPair();
    }

    private static String pem(Object... items) throws IOException {
        var text = new StringWriter();
        try (var out = new JcaPEMWriter(text)) {
            for (var item : items) {
                out.writeObject(item);
            }
        }
        return text.toString();
    }
}
