package ringwatch.serve.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;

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
        var processor = new DefaultJWTProcessor<>();
        if (JWSAlgorithm.Family.ED.contains(algorithm)) {
            var curves = new EdDsa(keys);
            processor.setJWSKeySelector(curves);
            processor.setJWSVerifierFactory(curves);
        } else if (JWSAlgorithm.Family.RSA.contains(algorithm) || JWSAlgorithm.Family.EC.contains(algorithm)) {
            processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithm, new ImmutableJWKSet<>(keys)));
        } else {
            throw new BadJOSEException(
                    "the provider signs with " + algorithm + ", where RSA, ECDSA or EdDSA is needed");
        }
        var _ = processor.process(token, null);
    }
}
