package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.text.ParseException;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/** An issuer in front of a {@link LocalProvider}, with faults and habits that the latter lacks. It sets itself as the provider. */
final class ProviderFront implements AutoCloseable {
    volatile JWKSet keys;
    volatile String failingPath = "";
    volatile int failingStatus = 503;
    volatile String idToken = "";
    volatile String userInfo = "{'sub':'s1'}";
    volatile Runnable onCode = () -> {};
    volatile boolean refusesBasic;
    volatile String lastAuthorization = "";

    private final LocalProvider provider;
    private final Caller admin;
    private final HttpServer server;
    private final String issuer;

    ProviderFront(LocalProvider provider, Caller admin) throws IOException, ParseException {
        this.provider = provider;
        this.admin = admin;
        keys = JWKSet.load(URI.create(provider.issuer() + "/jwks").toURL());
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        issuer = "http://127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/", this::answer);
        server.start();
        var settings = provider.settings(",'client_secret':'hunter2'");
        admin.post("/v1/provider", settings.replace(provider.issuer(), issuer)).ok();
    }

    /** The ID token has no name, so the node asks for the UserInfo too. */
    LocalProvider.Answered begin() {
        return LocalProvider.beginAt(admin, "s1", "{'groups':['ops'],'iss':'" + issuer + "'}");
    }

    /** Answers with an ID token of its own, since the provider behind it overwrites {@code azp}. */
    void issue(LocalProvider.Answered answered, JWTClaimsSet.Builder claims) throws JOSEException {
        idToken = signed(claims.claim("groups", "ops").claim("nonce", answered.nonce()));
    }

    /** With a new key, which it publishes. */
    String signed(JWTClaimsSet.Builder claims) throws JOSEException {
        var key = new RSAKeyGenerator(2048).generate();
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), dated(claims));
        token.sign(new RSASSASigner(key));
        publish(key);
        return token.serialize();
    }

    String signedOn(Curve curve, JWTClaimsSet.Builder claims) throws GeneralSecurityException {
        return signedOn(curve, new JWSHeader(JWSAlgorithm.EdDSA), KeyUse.SIGNATURE, claims);
    }

    String signedOn(Curve curve, JWSHeader header, KeyUse use, JWTClaimsSet.Builder claims)
            throws GeneralSecurityException {
        var pair = KeyPairGenerator.getInstance(curve.getName()).generateKeyPair();
        var point = SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded())
                .getPublicKeyData()
                .getBytes();
        publish(new OctetKeyPair.Builder(curve, Base64URL.encode(point))
                .keyUse(use)
                .build());
        var input = new SignedJWT(header, dated(claims)).getSigningInput();
        var signature = Signature.getInstance("EdDSA");
        signature.initSign(pair.getPrivate());
        signature.update(input);
        return new String(input, UTF_8) + "." + Base64URL.encode(signature.sign());
    }

    private JWTClaimsSet dated(JWTClaimsSet.Builder claims) {
        long now = Instant.now().getEpochSecond();
        return claims.issuer(issuer)
                .subject("s1")
                .claim("iat", now)
                .claim("exp", now + 3600)
                .build();
    }

    private void publish(JWK key) {
        keys = new JWKSet(Stream.concat(keys.getKeys().stream(), Stream.of(key)).toList());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        var path = exchange.getRequestURI().getPath();
        if (path.equals(failingPath)) {
            send(exchange, failingStatus, "{}");
            return;
        }
        switch (path) {
            case "/keys" -> send(exchange, 200, keys.toString());
            case "/userinfo" -> send(exchange, 200, userInfo);
            case "/v1.0/me/getMemberObjects" ->
                send(
                        exchange,
                        exchange.getRequestHeaders().containsKey("Authorization") ? 200 : 401,
                        "{'value':[" + ("'" + new UUID(1, 1) + "',").repeat(10_999) + "'ops']}");
            case "/token" -> redeem(exchange);
            default -> send(exchange, 200, description());
        }
    }

    private String description() {
        return """
                {'issuer':'%1$s','jwks_uri':'%1$s/keys','authorization_endpoint':'%2$s/authorize',
                 'token_endpoint':'%1$s/token','userinfo_endpoint':'%1$s/userinfo','subject_types_supported':['public'],
                 'token_endpoint_auth_methods_supported':['client_secret_basic','client_secret_post']}""".formatted(issuer, provider.issuer());
    }

    private void redeem(HttpExchange exchange) throws IOException {
        var authorization = exchange.getRequestHeaders().getFirst("Authorization");
        onCode.run();
        lastAuthorization = String.valueOf(authorization);
        if (refusesBasic && authorization != null) {
            send(exchange, 401, "{'error':'invalid_client'}");
        } else if (!idToken.isEmpty()) {
            send(exchange, 200, "{'token_type':'Bearer','access_token':'a','id_token':'" + idToken + "'}");
        } else {
            var request = new HTTPRequest(HTTPRequest.Method.POST, URI.create(provider.issuer() + "/token"));
            request.setAuthorization(authorization);
            request.setHeader("Content-Type", "application/x-www-form-urlencoded");
            request.setBody(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            var answer = request.send();
            send(exchange, answer.getStatusCode(), answer.getBody());
        }
    }

    private static void send(HttpExchange exchange, int status, String json) throws IOException {
        var body = Caller.quoted(json).getBytes(UTF_8);
        try (exchange) {
            exchange.getResponseHeaders()
                    .set("Content-Type", json.startsWith("{") ? "application/json" : "application/jwt");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
