package ringwatch.base.config;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Member;

/** What a node shows and whom it trusts, as its three files had it at one moment. */
public final class NodeIdentity {
    /** In RFC 2253's form, where a comma within a value has a backslash before it. */
    private static final Pattern NODE = Pattern.compile("(?:^|(?<!\\\\),)CN=node-(0|[1-9]\\d{0,8})(?:,|$)");

    private static final Map<String, String> SIGNATURES = Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");
    private static final int MAX_CHAINS = 64;
    private static final int LEAST_RSA_BITS = 2048;
    private static final List<ASN1Encodable> CURVES =
            List.of(SECObjectIdentifiers.secp256r1, SECObjectIdentifiers.secp384r1);
    private static final List<String> SERVER_AND_CLIENT = List.of("1.3.6.1.5.5.7.3.1", "1.3.6.1.5.5.7.3.2");

    /** The files' contents. */
    record Source(Pem authority, Pem certificate, Pem key) {}

    private final Source source;
    private final Trust trust;
    private final List<X509Certificate> chain;
    private final PrivateKey key;
    private @Nullable PeerContexts contexts;

    NodeIdentity(Source source) {
        this.source = source;
        trust = new Trust(source.authority.certificates());
        chain = inIssuingOrder(source.certificate.certificates());
        key = source.key.key();
    }

    /** TLS wants each certificate followed by its issuer, once. Files that were joined by hand have any order, repeats and strangers. */
    private List<X509Certificate> inIssuingOrder(List<X509Certificate> file) {
        var now = Instant.now();
        return chainsFrom(List.of(file.getFirst()), file)
                .limit(MAX_CHAINS)
                .max(Comparator.comparing(trust::hasIssued)
                        .thenComparing(each -> each.stream()
                                .allMatch(it -> it.getNotBefore().toInstant().isBefore(now)))
                        .thenComparing(this::endOfChain))
                .orElseThrow();
    }

    /** A renewed or cross-signed authority has several certificates of one name. */
    private static Stream<List<X509Certificate>> chainsFrom(List<X509Certificate> start, List<X509Certificate> file) {
        var issuers = issuersOf(start.getLast(), file)
                .distinct()
                .filter(it -> !start.contains(it))
                .toList();
        return issuers.isEmpty()
                ? Stream.of(start)
                : issuers.stream()
                        .flatMap(it -> chainsFrom(
                                Stream.concat(start.stream(), Stream.of(it)).toList(), file));
    }

    private static Stream<X509Certificate> issuersOf(X509Certificate signed, List<X509Certificate> candidates) {
        return candidates.stream()
                .filter(it ->
                        it.getSubjectX500Principal().equals(signed.getIssuerX500Principal()) && hasSigned(it, signed));
    }

    private static boolean hasSigned(X509Certificate issuer, X509Certificate signed) {
        try {
            signed.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static String subjectOf(int node) {
        return "CN=node-" + node;
    }

    /** Empty for a certificate that is no node's, as most are that a hub's own authority gives out. */
    public static OptionalInt nodeOf(X509Certificate certificate) {
        var name = NODE.matcher(certificate.getSubjectX500Principal().getName());
        return name.find() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
    }

    public Trust trust() {
        return trust;
    }

    /** The node's own certificate, and then any intermediate authorities'. */
    public X509Certificate[] chain() {
        return chain.toArray(X509Certificate[]::new);
    }

    public PrivateKey key() {
        return key;
    }

    /** Throws {@link BadCertificate} only for an identity that has not been found fit. */
    public synchronized PeerContexts contexts() {
        if (contexts == null) {
            try {
                contexts = PeerContexts.of(this);
            } catch (SSLException e) {
                throw unfit("cannot be used for TLS: " + firstCause(e));
            }
        }
        return contexts;
    }

    /** When the first ends of the certificates that vouch for the node. */
    public Instant end() {
        return endOfChain(chain);
    }

    private Instant endOfChain(List<X509Certificate> shown) {
        var issuer = issuersOf(shown.getLast(), trust.authorities())
                .map(NodeIdentity::endOf)
                .max(Comparator.naturalOrder());
        return Stream.concat(shown.stream().map(NodeIdentity::endOf), issuer.stream())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    boolean isFrom(Source files) {
        return source.equals(files);
    }

    /** Throws {@link BadCertificate} for anything that would make a peer or a client turn this node away. */
    void requireFitFor(Member node) {
        var own = chain.getFirst();
        if (!nodeOf(own).equals(OptionalInt.of(node.id()))) {
            throw unfit("is for " + own.getSubjectX500Principal() + ", and must have " + subjectOf(node.id()));
        } else if (!isUsable(key)) {
            throw new BadCertificate(
                    source.key.file(), "must be an RSA key of 2,048 bits or more, or an EC key on P-256 or P-384");
        } else if (!isKeyOf(own)) {
            throw new BadCertificate(source.key.file(), "is not the key of " + source.certificate.file());
        } else if (end().isBefore(Instant.now())) {
            throw unfit("or its authority ended at " + end() + ". It is now " + Instant.now());
        }
        try {
            var uses = own.getExtendedKeyUsage();
            if (uses != null && !uses.containsAll(SERVER_AND_CLIENT)) {
                throw unfit("must allow both serverAuth and clientAuth, since nodes call each other");
            }
            trust.manager().checkClientTrusted(chain(), key.getAlgorithm());
        } catch (CertificateException e) {
            throw unfit("is not trusted by " + source.authority.file() + ": " + e.getMessage());
        }
        try {
            contexts().tryHandshake(node.host());
        } catch (SSLException e) {
            throw unfit("fails a trial handshake: " + firstCause(e) + ". Among other things, it must have "
                    + node.host() + " as a subject alternative name, of the kind "
                    + (IPAddress.isValid(node.host()) ? "IP" : "DNS"));
        }
    }

    private static String firstCause(Throwable failure) {
        return failure.getCause() == null ? String.valueOf(failure.getMessage()) : firstCause(failure.getCause());
    }

    /** Java takes more, such as P-521, with which the nodes' own handshakes would fail. */
    private static boolean isUsable(PrivateKey key) {
        return switch (key) {
            case RSAKey rsa ->
                key.getAlgorithm().equals("RSA") && rsa.getModulus().bitLength() >= LEAST_RSA_BITS;
            case ECKey _ ->
                CURVES.contains(PrivateKeyInfo.getInstance(key.getEncoded())
                        .getPrivateKeyAlgorithm()
                        .getParameters());
            default -> false;
        };
    }

    private boolean isKeyOf(X509Certificate own) {
        try {
            var signature = Signature.getInstance(SIGNATURES.get(key.getAlgorithm()));
            signature.initSign(key);
            var signed = signature.sign();
            signature.initVerify(own.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private BadCertificate unfit(String fault) {
        return new BadCertificate(source.certificate.file(), fault);
    }

    private static Instant endOf(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }
}
