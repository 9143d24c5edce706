package ringwatch.serve.signin;

import static com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod.CLIENT_SECRET_BASIC;
import static com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod.CLIENT_SECRET_POST;
import static ringwatch.serve.signin.SignInFailed.Kind.UNPROVEN;

import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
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

    /**
     * A code works once, so no step after its use throws what invites a resend. The keys are fetched each time, so a new one
     * counts at once, and a withdrawn one never.
     */
    Visitor finish(Attempt attempt, String code, ProviderLink link) throws IOException, ParseException {
        var keys = ProviderKeys.fetch(metadata.getJWKSetURI(), link);
        var tokens = redeem(attempt, code, link);
        var claims = new HashMap<>(
                new IdTokenCheck(metadata.getIssuer(), client(), keys).claimsOf(tokens.getIDToken(), attempt.nonce()));
        var userInfo = metadata.getUserInfoEndpointURI();
        if (userInfo != null) {
            new FurtherClaims(provider, userInfo, keys, tokens.getAccessToken(), link).addTo(claims);
        }
        return Visitor.of(claims, provider);
    }

    private OIDCTokens redeem(Attempt attempt, String code, ProviderLink link) throws IOException, ParseException {
        var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), attempt.redirect(), attempt.verifier());
        var requests = requestsFor(grant).iterator();
        while (true) {
            var answer = link.send(requests.next().build().toHTTPRequest());
            if (answer.getStatusCode() >= 500 || answer.getStatusCode() == 429) {
                throw new IOException(metadata.getTokenEndpointURI() + " answers " + answer.getStatusCode());
            }
            var response = OIDCTokenResponseParser.parse(answer);
            if (response instanceof OIDCTokenResponse success) {
                return success.getOIDCTokens();
            }
            var error = response.toErrorResponse().getErrorObject();
            if (!OAuth2Error.INVALID_CLIENT.equals(error) || !requests.hasNext()) {
                var more = error.getDescription() == null ? "" : ", " + BadInput.shown(error.getDescription());
                throw new SignInFailed(UNPROVEN, "the provider refused the code: " + error.getCode() + more);
            }
        }
    }

    /** In the order to try them. The provider lists the methods of all its clients, and may hold ours to one. */
    private List<TokenRequest.Builder> requestsFor(AuthorizationCodeGrant grant) throws IOException {
        var address = ProviderLink.safe(metadata.getTokenEndpointURI());
        if (provider.clientSecret() == null) {
            return List.of(new TokenRequest.Builder(address, client(), grant));
        }
        var secret = new Secret(provider.clientSecret());
        var basic = new TokenRequest.Builder(address, new ClientSecretBasic(client(), secret), grant);
        var post = new TokenRequest.Builder(address, new ClientSecretPost(client(), secret), grant);
        var methods = Objects.requireNonNullElse(metadata.getTokenEndpointAuthMethods(), List.of(CLIENT_SECRET_BASIC));
        if (!methods.contains(CLIENT_SECRET_BASIC)) {
            return List.of(post);
        }
        return methods.contains(CLIENT_SECRET_POST) ? List.of(basic, post) : List.of(basic);
    }

    private ClientID client() {
        return new ClientID(provider.clientId());
    }
}
