package ringwatch.serve.signin;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.impl.BaseJWSProvider;
import com.nimbusds.jose.crypto.impl.CriticalHeaderParamsDeferral;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerifierFactory;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Base64URL;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.edec.EdECObjectIdentifiers;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/** Gives Nimbus's processor the JDK's two Edwards curves. By itself it selects no such key, and needs a further library for one. */
final class EdDsa extends BaseJWSProvider implements JWSKeySelector<SecurityContext>, JWSVerifierFactory {
    private final JWKSet keys;

    EdDsa(JWKSet keys) {
        super(JWSAlgorithm.Family.ED);
        this.keys = keys;
    }

    @Override
    public List<PublicKey> selectJWSKeys(JWSHeader header, SecurityContext context) {
        return keys.filter(JWKMatcher.forJWSHeader(header)).getKeys().stream()
                .map(JWK::toOctetKeyPair)
                .filter(key -> header.getAlgorithm().equals(JWSAlgorithm.EdDSA)
                        || header.getAlgorithm().getName().equals(key.getCurve().getName()))
                .flatMap(EdDsa::publicKeyOf)
                .toList();
    }

    @Override
    public JWSVerifier createJWSVerifier(JWSHeader header, Key key) {
        return new Verifier((PublicKey) key);
    }

    /** A key that cannot be read spoils no other. */
    private static Stream<PublicKey> publicKeyOf(OctetKeyPair key) {
        var curve =
                Curve.Ed448.equals(key.getCurve()) ? EdECObjectIdentifiers.id_Ed448 : EdECObjectIdentifiers.id_Ed25519;
        try {
            var encoded = new SubjectPublicKeyInfo(new AlgorithmIdentifier(curve), key.getDecodedX()).getEncoded();
            return Stream.of(KeyFactory.getInstance("EdDSA").generatePublic(new X509EncodedKeySpec(encoded)));
        } catch (GeneralSecurityException | IOException _) {
            return Stream.empty();
        }
    }

    private static final class Verifier extends BaseJWSProvider implements JWSVerifier {
        private final PublicKey key;

        Verifier(PublicKey key) {
            super(JWSAlgorithm.Family.ED);
            this.key = key;
        }

        /** In Nimbus it is each verifier that refuses an unknown {@code crit}. */
        @Override
        public boolean verify(JWSHeader header, byte[] signed, Base64URL given) {
            try {
                var signature = Signature.getInstance("EdDSA");
                signature.initVerify(key);
                signature.update(signed);
                return new CriticalHeaderParamsDeferral().headerPasses(header) && signature.verify(given.decode());
            } catch (GeneralSecurityException _) {
                return false;
            }
        }
    }
}
