package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNPROVEN;

import com.nimbusds.common.contenttype.ContentType;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.oauth2.sdk.util.JSONObjectUtils;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Provider;

/** Fetches what an ID token leaves out. The access token goes only to the UserInfo's host, whatever a claim names. It blocks. */
record FurtherClaims(Provider provider, URI userInfo, ProviderKeys keys, AccessToken token, ProviderLink link) {
    void addTo(Map<String, Object> claims) {
        if (Visitor.sourceOfGroups(claims, provider).endsWith("/getMemberObjects")) {
            claims.computeIfAbsent(provider.groupsClaim(), _ -> groupsInGraph());
        }
        if (Visitor.lacksDetails(claims, provider)) {
            var details = details();
            if (!String.valueOf(claims.get("sub")).equals(details.get("sub"))) {
                throw new SignInFailed(UNPROVEN, "the provider's details are of another subject than its ID token");
            }
            details.forEach(claims::putIfAbsent);
        }
    }

    /** Entra ID's UserInfo is part of Microsoft Graph, while the address in its claim may be that of an older service. */
    private List<String> groupsInGraph() {
        var request = new HTTPRequest(HTTPRequest.Method.POST, userInfo.resolve("/v1.0/me/getMemberObjects"));
        request.setAuthorization(token.toAuthorizationHeader());
        request.setEntityContentType(ContentType.APPLICATION_JSON);
        request.setBody("{\"securityEnabledOnly\":false}");
        try {
            var answer = link.send(request);
            if (answer.getStatusCode() == HTTPResponse.SC_FORBIDDEN) {
                throw new SignInFailed(
                        UNPROVEN,
                        "your groups cannot be read until an admin adds the scope User.Read of Microsoft Graph");
            }
            answer.ensureStatusCode(200);
            return JSONObjectUtils.getStringList(answer.getBodyAsJSONObject(), "value");
        } catch (IOException | ParseException e) {
            throw new SignInFailed(
                    UNPROVEN,
                    "sign in again, since your groups cannot be read from Microsoft Graph: " + e.getMessage());
        }
    }

    private Map<String, Object> details() {
        try {
            var answer = link.send(new UserInfoRequest(userInfo, token).toHTTPRequest());
            answer.ensureStatusCode(200);
            return ContentType.APPLICATION_JWT.matches(answer.getEntityContentType())
                    ? verified(SignedJWT.parse(answer.getBody().strip()))
                    : answer.getBodyAsJSONObject();
        } catch (IOException | ParseException | java.text.ParseException | BadJOSEException | JOSEException e) {
            throw new SignInFailed(
                    UNPROVEN, "sign in again, since the provider's UserInfo cannot be read: " + e.getMessage());
        }
    }

    /** OpenID Connect Core, section 5.3.2. */
    private Map<String, Object> verified(SignedJWT signed)
            throws BadJOSEException, JOSEException, java.text.ParseException {
        keys.verify(signed);
        var claims = signed.getJWTClaimsSet();
        if (!provider.issuer().equals(claims.getIssuer())
                || !claims.getAudience().contains(provider.clientId())) {
            throw new BadJOSEException("it is from another issuer, or for another client");
        }
        return claims.toJSONObject();
    }
}
