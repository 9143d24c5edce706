package ringwatch.serve.signin;

import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.Nonce;
import java.net.URI;
import ringwatch.base.config.Tokens;

/**
 * One sign-in. Its client holds the token that the session will have, and the flow's three secrets are hashes of that. So the
 * provider's answer is good for this token alone, and the provider cannot work the token out.
 */
public record Attempt(String token, URI redirect) {
    public String state() {
        return Tokens.hash("state " + token);
    }

    Nonce nonce() {
        return new Nonce(Tokens.hash("nonce " + token));
    }

    CodeVerifier verifier() {
        return new CodeVerifier(Tokens.hash("verifier " + token));
    }
}
