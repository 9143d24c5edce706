package ringwatch.base.config;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import ringwatch.base.model.Member;

/** A cluster's own certificate authority. A hub may replace it with its own. */
final class Authority {
    private static final Duration LIFETIME = Duration.ofDays(3650);
    private static final Duration CLOCK_SLACK = Duration.ofDays(1);
    private static final int SERIAL_BITS = 127;

    /** A certificate and its PKCS#8 key, as PEM. */
    record Issued(byte[] certificate, byte[] key) {}

    private final SecureRandom random = new SecureRandom();
    private final JcaX509ExtensionUtils keyIds;
    private final X500Name name;
    private final KeyPair keys;

    Authority(UUID cluster) throws GeneralSecurityException {
        this(cluster, newKeys());
    }

    /** Empty if the nodes no longer trust it, or the folder has not its key. */
    static Optional<Authority> among(Trust trust, UUID cluster, Path keyFile) throws GeneralSecurityException {
        var own = trust.authorities().stream().filter(it -> isOf(cluster, it)).findAny();
        return own.isEmpty() || !Files.exists(keyFile)
                ? Optional.empty()
                : Optional.of(new Authority(
                        cluster,
                        new KeyPair(own.get().getPublicKey(), Pem.read(keyFile).key())));
    }

    /** Whether the cluster's own authority issued it, as it did its own. */
    static boolean isOf(UUID cluster, X509Certificate certificate) {
        return certificate.getIssuerX500Principal().getName().equals(nameOf(cluster));
    }

    private static String nameOf(UUID cluster) {
        return "CN=Ringwatch " + cluster;
    }

    private Authority(UUID cluster, KeyPair keys) throws GeneralSecurityException {
        keyIds = new JcaX509ExtensionUtils();
        name = new X500Name(nameOf(cluster));
        this.keys = keys;
    }

    /** Each has the same key and name, so that what one has issued is trusted through any other. */
    Issued own() throws GeneralSecurityException, IOException {
        return sign(
                keys,
                certificate(name, keys.getPublic())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** Nodes dial each other, so one certificate serves for both ends of a connection. */
    Issued issue(Member node) throws GeneralSecurityException, IOException {
        var nodeKeys = newKeys();
        int kind = IPAddress.isValid(node.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
        var host = new GeneralNames(new GeneralName(kind, node.host()));
        var uses = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return sign(
                nodeKeys,
                certificate(new X500Name(NodeIdentity.subjectOf(node.id())), nodeKeys.getPublic())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
                        .addExtension(Extension.subjectAlternativeName, false, host));
    }

    private X509v3CertificateBuilder certificate(X500Name subject, PublicKey key) throws IOException {
        var now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(SERIAL_BITS, random),
                        Date.from(now.minus(CLOCK_SLACK)),
                        Date.from(now.plus(LIFETIME)),
                        subject,
                        key)
                .addExtension(Extension.subjectKeyIdentifier, false, keyIds.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, keyIds.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private Issued sign(KeyPair subject, X509v3CertificateBuilder certificate)
            throws GeneralSecurityException, IOException {
        try {
            var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
            return new Issued(
                    Pem.encode(
                            Pem.CERTIFICATE, List.of(certificate.build(signer).getEncoded())),
                    Pem.encode("PRIVATE KEY", List.of(subject.getPrivate().getEncoded())));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
