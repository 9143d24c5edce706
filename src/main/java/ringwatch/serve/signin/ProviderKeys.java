package ringwatch.serve.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import org.bouncycastle.asn1.edec.EdECObjectIdentifiers;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/** Checks that one of the provider's published keys has signed a token. Its claims are the caller's business. */
record ProviderKeys(JWKSet keys, URI address, ProviderLink link) {
    static ProviderKeys fetch(URI address, ProviderLink link) throws IOException {
        try {
            return new ProviderKeys(JWKSet.parse(link.get(address)), address, link);
        } catch (ParseException e) {
            throw new IOException("its keys cannot be read", e);
        }
    }

    /** It may block, to look for a key that the provider has begun since. OpenID Connect Core, section 10.1.1. */
    void verify(SignedJWT token) throws BadJOSEException, JOSEException {
        try {
            verifyWithThese(token);
        } catch (BadJOSEException refusal) {
            try {
                fetch(address, link).verifyWithThese(token);
            } catch (IOException _) {
                throw refusal;
            }
        }
    }

    private void verifyWithThese(SignedJWT token) throws BadJOSEException, JOSEException {
        var algorithm = token.getHeader().getAlgorithm();
        if (JWSAlgorithm.Family.ED.contains(algorithm)) {
            var named =
                    new JWKMatcher.Builder().keyID(token.getHeader().getKeyID()).curves(Curve.Ed25519, Curve.Ed448);
            if (keys.filter(named.build()).getKeys().stream()
                    .noneMatch(key -> hasSigned(key.toOctetKeyPair(), token))) {
                throw new BadJOSEException("Invalid signature");
            }
        } else if (JWSAlgorithm.Family.RSA.contains(algorithm) || JWSAlgorithm.Family.EC.contains(algorithm)) {
            var processor = new DefaultJWTProcessor<>();
            processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithm, new ImmutableJWKSet<>(keys)));
            var _ = processor.process(token, null);
        } else {
            throw new BadJOSEException(
                    "the provider signs with " + algorithm + ", where RSA, ECDSA or EdDSA is needed");
        }
    }

    /** Nimbus selects no such key, and would need a further library to use one. The JDK has both curves. */
    private static boolean hasSigned(OctetKeyPair key, SignedJWT token) {
        var curve =
                Curve.Ed448.equals(key.getCurve()) ? EdECObjectIdentifiers.id_Ed448 : EdECObjectIdentifiers.id_Ed25519;
        try {
            var encoded = new SubjectPublicKeyInfo(new AlgorithmIdentifier(curve), key.getDecodedX()).getEncoded();
            var signature = Signature.getInstance("EdDSA");
            signature.initVerify(KeyFactory.getInstance("EdDSA").generatePublic(new X509EncodedKeySpec(encoded)));
            signature.update(token.getSigningInput());
            return signature.verify(token.getSignature().decode());
        } catch (GeneralSecurityException | IOException _) {
            return false;
        }
    }
}
