package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNPROVEN;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.validators.IDTokenClaimsVerifier;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates an ID token, as in OpenID Connect Core, section 3.1.3.7. */
record IdTokenCheck(Issuer issuer, ClientID client, ProviderKeys keys) {
    Map<String, Object> claimsOf(@Nullable JWT idToken, Nonce nonce) {
        if (!(idToken instanceof SignedJWT signed)) {
            throw new SignInFailed(UNPROVEN, "the provider gave no ID token that is signed with one of its keys");
        }
        try {
            keys.verify(signed);
            new IDTokenClaimsVerifier(issuer, client, nonce, IDTokenValidator.DEFAULT_MAX_CLOCK_SKEW)
                    .verify(signed.getJWTClaimsSet(), null);
            var claims = new IDTokenClaimsSet(signed.getJWTClaimsSet());
            checkParties(claims);
            return claims.toJSONObject();
        } catch (BadJOSEException | JOSEException | ParseException | java.text.ParseException e) {
            throw new SignInFailed(UNPROVEN, "the provider's ID token is not valid: " + e.getMessage());
        }
    }

    /** The library takes any subject, and any token that has this client among its audiences. */
    private void checkParties(IDTokenClaimsSet claims) throws BadJOSEException {
        if (!(claims.getClaim("sub") instanceof String subject) || subject.isBlank()) {
            throw new BadJOSEException("it names no subject (sub)");
        }
        var party = claims.getClaim("azp");
        if ((party != null || claims.getAudience().size() > 1)
                && !client.getValue().equals(party)) {
            throw new BadJOSEException("it may be for another client, since its azp is not " + client);
        }
    }
}
