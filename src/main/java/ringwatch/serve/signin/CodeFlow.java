package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNPROVEN;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Provider;

/** The steps of OpenID Connect Core, section 3.1, with one provider. Those that take a link block. */
record CodeFlow(Provider provider, OIDCProviderMetadata metadata) {
    static CodeFlow discover(Provider provider, ProviderLink link) throws IOException, ParseException {
        var address = URI.create(provider.issuer().replaceFirst("/$", "") + "/.well-known/openid-configuration");
        var metadata = OIDCProviderMetadata.parse(link.get(address));
        if (!metadata.getIssuer().getValue().equals(provider.issuer())) {
            throw new IOException("it gives its issuer as " + metadata.getIssuer());
        }
        var _ = ProviderLink.safe(metadata.getAuthorizationEndpointURI());
        return new CodeFlow(provider, metadata);
    }

    URI loginPage(Attempt attempt, boolean asksAnew) {
        return new AuthenticationRequest.Builder(
                        ResponseType.CODE, Scope.parse("openid " + provider.scope()), client(), attempt.redirect())
                .endpointURI(metadata.getAuthorizationEndpointURI())
                .state(new State(attempt.state()))
                .nonce(attempt.nonce())
                .codeChallenge(attempt.verifier(), CodeChallengeMethod.S256)
                .prompt(asksAnew ? new Prompt(Prompt.Type.LOGIN) : null)
                .build()
                .toURI();
    }

    Visitor finish(Attempt attempt, String code, ProviderLink link) throws IOException, ParseException {
        var tokens = redeem(attempt, code, link);
        var claims = new HashMap<>(verified(tokens.getIDToken(), attempt, link));
        if (Visitor.lacksDetails(claims, provider) && metadata.getUserInfoEndpointURI() != null) {
            details(tokens.getAccessToken(), String.valueOf(claims.get("sub")), link)
                    .forEach(claims::putIfAbsent);
        }
        return Visitor.of(claims, provider);
    }

    private OIDCTokens redeem(Attempt attempt, String code, ProviderLink link) throws IOException, ParseException {
        var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), attempt.redirect(), attempt.verifier());
        var address = ProviderLink.safe(metadata.getTokenEndpointURI());
        var secret = provider.clientSecret();
        var request = secret == null
                ? new TokenRequest.Builder(address, client(), grant)
                : new TokenRequest.Builder(address, authentication(new Secret(secret)), grant);
        var answer = link.send(request.build().toHTTPRequest());
        if (answer.getStatusCode() >= 500 || answer.getStatusCode() == 429) {
            throw new IOException(address + " answers " + answer.getStatusCode());
        }
        var response = OIDCTokenResponseParser.parse(answer);
        if (response instanceof OIDCTokenResponse success) {
            return success.getOIDCTokens();
        }
        var error = response.toErrorResponse().getErrorObject();
        var more = error.getDescription() == null ? "" : ", " + BadInput.shown(error.getDescription());
        throw new SignInFailed(UNPROVEN, "the provider refused the code: " + error.getCode() + more);
    }

    private ClientAuthentication authentication(Secret secret) {
        var methods = metadata.getTokenEndpointAuthMethods();
        return methods == null || methods.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)
                ? new ClientSecretBasic(client(), secret)
                : new ClientSecretPost(client(), secret);
    }

    /** The keys are fetched each time, so a new one counts at once, and a withdrawn one never. */
    private Map<String, Object> verified(@Nullable JWT idToken, Attempt attempt, ProviderLink link) throws IOException {
        if (!(idToken instanceof SignedJWT signed
                && JWSAlgorithm.Family.SIGNATURE.contains(signed.getHeader().getAlgorithm()))) {
            throw new SignInFailed(UNPROVEN, "the provider gave no ID token that is signed with one of its keys");
        }
        try {
            var keys = JWKSet.parse(link.get(metadata.getJWKSetURI()));
            return new IDTokenValidator(
                            metadata.getIssuer(), client(), signed.getHeader().getAlgorithm(), keys)
                    .validate(signed, attempt.nonce())
                    .toJSONObject();
        } catch (java.text.ParseException e) {
            throw new IOException("its keys cannot be read", e);
        } catch (BadJOSEException | JOSEException e) {
            throw new SignInFailed(UNPROVEN, "the provider's ID token is not valid: " + e.getMessage());
        }
    }

    private Map<String, Object> details(AccessToken token, String subject, ProviderLink link)
            throws IOException, ParseException {
        var answer = link.send(new UserInfoRequest(metadata.getUserInfoEndpointURI(), token).toHTTPRequest());
        answer.ensureStatusCode(200);
        var claims = answer.getBodyAsJSONObject();
        if (!subject.equals(claims.get("sub"))) {
            throw new SignInFailed(UNPROVEN, "the provider's details are of another subject than its ID token");
        }
        return claims;
    }

    private ClientID client() {
        return new ClientID(provider.clientId());
    }
}
